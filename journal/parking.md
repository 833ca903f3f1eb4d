# What depends on a waiting transaction

> This page is about the first core, which [was replaced](second-core.md) after commit 8910e27.

**Problem.** A transaction that waits for a peer is hidden, and later ones go on. Those that needed it, such as a grade of a student whose registration
waits, were first held by ordinary admission. The black-box tests showed two faults that 8,000 simulator seeds had not, since a seed has a dozen transactions:

- With 3 of 24 campuses offline at 200 edits a second, acknowledgements took 0.6 s at p99 until second 140, and 81 s at second 330. The holds tied themselves into one dispute, which was tried whole with each new member.
- A trial starts from nothing, so it may blame a transaction that already shows. In one run on 300 peers, 416 steps removed 13,476 rows that nobody had deleted.

Playing both black-box loads in virtual time (`faults --virtual`, `VirtualWeek`) made them repeatable. Four of 100 seeds of the ring failed without a lost disk, and about a quarter of those with one.

| option | outcome |
|---|---|
| A transaction waits if it touches any row of a waiting one | The promise lets an update of such a row go on. |
| Give what already shows a higher standing in the trial | Holds would depend on the order of arrival for good, and the cost stays (reasoned). |
| Try the step, and hide by stamp what un-shows another | An old transaction that lets a newer one's rows through cannot be hidden by its own stamp (reasoned). |
| **Screen each arrival once, and leave its gates shut if it breaks a constraint on an incomplete row** | Below. |

A parked transaction is listed with the constraint that it would break, and gets another turn when one of the rows concerned changes. It is in no dispute. When nothing
is left to wait for, whatever is still parked is tried as usual, so the final holds do not depend on the outage.

In `VirtualWeek` with 16 campuses, two of them away, the eighth ten seconds cost 2.0 and 4.3 s of processor time before (two seeds), and 1.0 and 1.1 s after, with about 2,500 holds. With
campuses coming and going, two runs each had eight or more transactions held again before, and none after.

## An edit that is stuck on no link

Screening sees only what has arrived. On 300 peers, two sheets showed without one correction. Its exam lay at a relay that still lacked the rest of the insert, so the
correction had been taken in everywhere, and its sheet had no claim. Four peers and two transactions repeat it.

| option | why not, or why |
|---|---|
| The relay claims the edit | It takes the edit in seconds before the insert is claimed, and does not know what its joins lack. |
| The origin claims it, and closes that when the insert's claims are closed | The sheet would wait for an origin that has gone offline. |
| Hold every later transaction that edits any row of the waiting one | That holds a sheet where its grade could never come. |
| **The transaction's messages name the insert, and tags of the row** | The receiver judges that like a claim, for as long as the insert waits there. |

The origin leaves this out if the insert is sealed and none of its claims is open, so a healthy network hardly pays for it. A transaction with more than 200 such edits
names only their tables, and waits with any earlier one. An insert that is merely parked holds nothing in this way, since the later edit may be what it needs.

## Parked for nothing

Connected peers still waited 20 s in 1 of 500 seeds of the fault test. That was too rare to study, so a probe screened all that was parked together once a second, and took the result back. It listed each transaction that would have passed.

| cause | cure |
|---|---|
| The transaction that it needed showed from the docket, and changed no row. | A step wakes what is parked on any row of its transactions. |
| Two that need each other, such as a bad grade and its correction, were screened one by one from the docket. | `Reviews` |
| A change wakes those on its rows, but not those that they need. | `Reviews` |
| The correction of a row whose insert a `CHECK` holds was taken for a gap. No such hold lifted while any outage lasted. | Such a row is left to the trial. |

| option for those that need each other | outcome |
|---|---|
| Screen together what the docket has parked, once it is empty | The probe found 5 cases in 450 seeds, one of them a group of nine. |
| Wake, with each one, all that it needs | Each arrival would try a whole chain again, which grows with the outage (reasoned). |
| **A joint turn for the latest 2,000 rows, after a pause of 1 s and 4 ms a row** | None of 1,000 seeds failed, with the other cures. A group that is older than those rows still waits for the end of the outage. |

A closing waits for what its peer has sent on, so a new fault further on adds its time-out to that of a backlog. The longest such wait that we traced in virtual time was 9.3 s, of which 7 were frames that a lagging peer had yet to release.
On real processes, with eight peers on four cores, one of two runs of `faults --peers 8 --seconds 90` failed: a peer that had been away for 17 s showed three sheets after 12 to 14 s. A split further on began 9 s after
its return, so the cause is probably the same. The cores were never idle in the other run, and were not watched in that one.

## Wrong guesses

- We suspected the number of holds. It was the ties between them: the count is the same now.
- A constraint is not the only thing that a hole can break. One delete can end a row whose replacement another, waiting delete has brought. Screening therefore also looks behind the
  shut gates, for a value that would go or be missing although it has come.
- Screening first stopped in the step that released the last waiting transaction, while the parked ones were still hidden. That one step held shown transactions again.
- Keeping late parts shut until a closing also kept a repair's shut, which no closing reopens. Two recovered peers lacked a grade at rest, the only wrong final state in a large run.
- Parking a transaction whose value is hidden in a row that does not show yet seemed the cure for the last splits. In three runs it cured one and caused three, and was dropped.
- Screening took a course that a later transaction sends again for a gap in an earlier one of the same origin. The later one then needed the earlier, and both stayed parked until no outage was left: over 20 s in the fault test.
