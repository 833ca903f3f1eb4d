# A registrar's stories, and the record at format 16

A model that wrote none of the peer's code tested the fixes since fdfa3405. The machine had 32 cores and a load of 18 to 190, so no time here is a measurement.

## What the judges had not played

`LEDGER`, `term` and the scripts of earlier finds passed in plain use, so the question was what they leave out. `term` gives a number only at the student's home. The new stories let any peer give one, on that term's network, beside visits and unshared columns.

A story has three campuses, with natural keys, ids, or ids on every table, and a laptop. It starts with two students and two exams. Then any peer renumbers, swaps, reuses a number, fills an id, regrades, moves an exam or undoes, and home ends and renews visits. After each step every peer must equal a dictionary.
A hundred stories ran side by side on four real peers, and six failed. Five could be repeated in virtual time, where they shrank to five to eight edits with everybody online. The sixth, a hold after a swap, could not.

| at fdfa3405, with everybody online | what went wrong | at 5c5b7771 |
|---|---|---|
| A host renumbers Ada, and a host swaps her with Bo | Bo's exam was Ada's at every peer | Right |
| Three peers renumber her in turn, one of them back to her first number | A host's exam was gone at two of three peers | Right |
| One host renumbers her, another regrades, and home ends that one's visit | The regrade was gone | Right |
| A host corrects her name, her visit ends, and a relay swaps her with Bo | Bo got her corrected name | Right |
| A host moves its exam to a student with a corrected number, and undoes that | The exam stayed with the wrong student | Right |
| A host fills her id, another corrects her name, and the first renumbers her and undoes that | The id was gone, and listed as an orphan | Right |
| Two peers swap in turn, and she is renumbered | A hold stayed, and a campus lost her | Right |
| A host renumbers her, and a laptop swaps her with another campus's student and undoes that | That campus holds the undo as `unique`, and the host lacks its student | [Refused](numbers-that-are-refused.md) since |
| A campus moves its laptop's exam to another student and back, a host renumbers her, and the laptop moves the exam to another course | The laptop holds a transaction | Open |

In the first five nothing was held or listed. Nearly all have a number that a peer other than her home has given, followed by one more edit.
Such stories are rare among random ones: 11 of about 430 failed on triangles with three kinds of key, 4 of 800 on mixed networks with outages, and none of the first 80. Running many side by side on one real network found the first ones sooner than virtual time did.
With the fixes, at 38bf5431, none of 300 fresh stories on such triangles failed. The script is not in the repository, so **the lab has no judge of this kind yet**. Letting any peer renumber, swap and undo in `term` would make one.

## The same seeds before and after

Each cell is the number that fail. No author of a fix had used these seeds.

| command, with `--seed 820000` | fdfa3405 | 38bf5431 | new |
|---|---|---|---|
| `one-database --judge LEDGER --seeds 600` | 22 | 16 | none |
| `one-database --judge IDENTITIES --seeds 300`, and `TWINS` | 0, 0 | 0, 0 | |
| `rights --seeds 100` | 2 | 2 | 820049 |
| `term --rate 10 --seeds 40` | 3 | 3 | none |
| `properties --seeds 15 lab/networks`, 255 in all | 3 | 2 | none, by network and property |

`simulate` played 200 seeds from 810000 at 562441ad, and 200 from 820000 at c8b53eb1. Five failed. Of those, 820023, 820045 and 820081 fail at fdfa3405 too.

| regression | by | at 5c5b7771 |
|---|---|---|
| `LEDGER` 810113: four new numbers on two peers threw an exception in the engine | the work on ends of visits | Mended |
| `simulate --only 810159`: the oracle missed a hold | the work on holds | It passes, since the oracle no longer demands that hold |
| `simulate --only 810093`: it ends right, with over twice the work | no batch alone | Open |
| `rights` 820049: an undo of a merged row's number loses corrections | the work on entries that part | Open then, and [mended since](entries-that-part.md#back-to-the-number-that-joined-them) |

The exception had passed the whole suite in virtual time, and came in one fresh seed of 300. Compiling each batch's files against the earlier jar named its author in a minute.

## The record

The commands are those of [the earlier record](promises-of-identity.md#the-record).

| commit | check | load | result |
|---|---|---|---|
| fdfa3405 | `week --renumber`, seed 8101 | 125 | No finding in 7,210 steps, and no difference in 70,879 rows |
| fdfa3405 | `faults`, seed 8101 | 110 | **Two of 13 checkers failed** |
| fdfa3405 | a term, seeds 8101 to 8106 | up to 190 | No breach |
| 5c5b7771 | `week --renumber`, seed 8201 | up to 150 | No finding in 4,937 steps, and no difference in 65,655 rows |
| 5c5b7771 | `faults`, seed 8201 | up to 150 | **The same two failed** |
| 5c5b7771 | the same again, to see whether the load matters | 50 | All 13 passed |
| 5c5b7771 | `faults`, seed 8101, likewise | 18 | All 13 passed |
| 5c5b7771 | a term, seeds 8201 to 8204 | 35 to 150 | No breach |
| d1e74426 | `week --renumber`, seed 8301 | about 12 | **Void: one step failed to name two transactions.** No difference in 53,011 rows |
| d1e74426 | `faults`, seed 8301 | about 12 | All 13 passed |
| d1e74426 | a term, seed 8301 | about 12 | **Status named seven mappings as `stopped`**, at three peers. No other breach |

The two checkers are `WaitsNameAbsentPeers` and `ConnectedPeersGoOn`. Sheets showed up to 22 s late, and their waits named connected peers. Both times a restart or a split had just ended, and two wiped peers were recovering. Nothing was lost, split or out of order.
Twelve seeds pass in virtual time. That and the two quieter runs point to a lack of processor. They do not prove it, since a seed does not fix the timing of real processes.

**The two failures of d1e74426.** The first has been [traced and cured](terms-that-failed.md) since, and the second has not. In the week, an enrolment brought a student's exams to a campus with their former grades. Two regrades that a third peer had made just before it followed 1.1 s later, in a step that named the enrolment again, and neither regrade.
The term's seed passed once at fdfa3405, with other timing and another story, so it is not known whether that is a regression. Forty seeds of `term` in virtual time fail as before, and none for `stopped`.

**A p99 of "never".** The audited week timed a delivery as never shown whenever no step had named it, also in the gap of a wiped peer's stream, where the audit then finds its values. The timings now follow the audit, and time such an edit by its other registries.
That is also stricter, since its lateness at those had not been looked at.

## Folders of ddbad5c7

Four real peers wrote stories with that release, and were then started with the new one. They had filled ids, a hold and a laptop's unsent regrades. In five runs, three of them at 5c5b7771, every row was as before, and the laptop's edits arrived and could be undone.
Stories that ddbad5c7 had got wrong, a host's numbers mostly, were not judged further. In the runs with such stories, old transactions were listed as `waiting_for_peer` ten seconds after the upgrade, while the laptop was still offline.

| after the upgrade | what went wrong |
|---|---|
| A number that a host gave before it goes to a newcomer, in the transaction that renumbers her | At c8b53eb1 that was held twice, and once the newcomer got her id at home |
| A visit that ended before it is renewed, after a new number | Once, home held a transaction for a course that would not exist, and three peers lacked an exam. 99 similar stories passed, and so does this one without the upgrade. [Traced and cured](references-of-earlier-logs.md) |

## Changed judges and proofs

| change | verdict |
|---|---|
| `Foundlings.hasArguableOne` allows a hold where entries part | Not accepted as open: such a child stays with its author's entry, and nothing is held. One such child also ends the search for needless holds at its peer. The needless hold must stay a known issue |
| A gathered parent was never told from its number's next owner | Rejected. That hid an exam that went to the wrong student, which is now held |
| `Followers` demands that exams wait behind the held first exam of their course | A hold closes the wrong answer. But the judge follows the engine there, and not promise 2 |
| `LEDGER` lets the undo of a swap be refused | Accepted, with the refusal listed. It allows that on any three peers, though the engine refuses only on a circle |
| The other changes of `Foundlings` and `Followers` | Stricter, or right by the manual's rules for newcomers |
| A grade goes back while a late end of the visit is held | The proof holds. If the end comes first, the regrade may never leave home, and every order must end alike |
| A correction that crosses half the end of a visit shows late | Proof rejected: home could hold it, or the host refuse it |
| An empty grade beside a held regrade, after a new formula | Not closed by that hold, since the earlier grade is neither translated nor listed |
| Nobody can tell what a lost disk had shown last | The proof holds |
| Without the log, a row with its serial id and number is the same | Accepted, if the two ways to mislead it are listed |
| `Derivation`, `LossFinder`, `NetworkFolder`, `StandingTest`, `RowsThatHaveLeftTest`, the tests' ports, `SmallHeapTest` side by side | Accepted. A correction that had lost at a relay still wins by rank beyond it after the entries part. Above 32 cores, test JVMs share blocks of ports |
