# Who waits, without telling everybody of every student

A transaction waits at a peer if one of its stuck changes *may* come there. The peer decides that from the definition and
from a notice without values. Whatever it assumes of other peers' rows spares waits, and is a chance to show half of a transaction.

## The problem

The prototype made two assumptions, and flooded their exceptions to all peers as *words*.

1. **A new subject has no rows anywhere else.** So a new student's stuck enrolment lets no old exam through. A peer that got a row
   without any guard row said so. In real processes an exam often arrives just before its enrolment, and the prototype counted
   615,000 receipts of words while loading 300 peers, and 50,000 a minute afterwards.
2. **A constant outside a key is its row's value.** So a stuck `exam(campus: 'west')` does not pass `exam(campus: 'east')`.
   A peer said so when a row of that table got a second value.

Its notes also named six cases that its argument did not cover. Each now has a scenario. Four showed half of a transaction.

| case | scenario | showed half | now |
|---|---|---|---|
| two campuses enrol one subject | `2-two-campuses-enrol-one-student-independently` | yes | the first assumption is gone |
| a value fills a repeated parent | `2-a-stuck-exam-brings-the-title-of-its-course` | yes, on the second core too | a child's edges stand for its parent's cells |
| an end, and a return that swaps columns | `2-an-end-takes-back-a-value-that-returned-in-another-column` | yes | a row's route proves no echo in columns that a cycle mixes |
| a binding opens a join upstream | `2-a-stuck-id-opens-a-join-further-on` | yes | a binding reaches all that lies beyond a test of a placeholder |
| another origin's unsealed insert | `2-a-correction-of-a-row-that-is-not-yet-known-to-be-stuck` | no: the row comes with the later of its two transactions | unchanged |
| a guard opened after the wave, and a recovery | `2-a-recovered-peer-shows-a-row-with-the-later-of-its-transactions` | no, for the same reason | unchanged |

## Options

The share of deliveries that are held although none of their edits passes an absent campus, in grading week in virtual time
(`VirtualWeek.heldWithNothingMissing`). A has 40 peers, 16,000 rows and 300 edits a second for 15 s, with two campuses away. B has 24 peers
with three away, one of them a hub. Each figure is one run, and no audit found a breach.

| | A, seed 2 | A, seed 3 | A, seed 4 | B |
|---|---|---|---|---|
| the prototype | 2.49% | 9.21% | 9.06% | 13.63% (its own figure) |
| without the second assumption | | 9.21% | | |
| without either | 4.44% | 9.35% | 9.57% | |
| and every repeated parent's cell is waited for | 7.77% | 11.59% | | |
| **but not if it has an entered value here** | **4.44%** | **9.53%** | | **15.38%** |

In B and in A with seed 3, about three quarters of what is counted waits only for an earlier transaction of its origin that it was made from,
such as an exam of a student whose registration waits. The promise asks for that, if the registration is right to wait.

With 300 peers, 100,000 rows and 1,000 edits a second for 10 s, and six campuses away of which one is a hub, it is 1.20%. **Small networks miss the aim of 10%**:
besides B, `OutageTest.littleIsHeldThatLacksNothing`, which has 3 of 24 peers away, gives 18.8% on the third core.

## The choice

**The first assumption is gone.** It cannot be made true: to its sender, a student whom west has enrolled on its own looks exactly like a new
one. Only announcing every subject to every peer would tell them apart. So the exception that was left, with fewer words, would still have shown
half. The price is a needless wait for a registration at an absent campus, and `2-a-registration-waits-only-for-a-known-student` is a gap for that.

**The second stays**, with at most one word for a table in the life of a network. Grading week has none.

## Wrong guesses

- I removed the second assumption too, since grading week did not miss it and only one scenario did. Then all four seeds of `faults` failed:
  its ring routes by a `home` column outside the key, and unharmed neighbours waited for more than 10 s.
- I expected many words in virtual time, and found one to seven in a run. So the flood comes from real timing, and only the prototype has measured it.

## Open

The second assumption has a hole. If the stuck row is the *first* to give a row of that table a second value, nobody has said so yet
(`2-a-stuck-row-takes-anothers-out-of-a-filter`). It takes two peers that enter one key with different constants while the peer between is away.
A scout for each key that passes such a filter would close it for the last hop, at the price of a message for each row.
