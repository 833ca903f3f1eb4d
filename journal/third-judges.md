# Judging the third core

## The problem

The third core's prototype had dropped the simulator, with its generator, shrinker and kept cases. Its own judge, `serial`, drew one family of networks, could not shrink, and compared holds only with those of a
second copy of the same engine. So a hold that was wrong in every order of arrival passed. By the prototype's figures, 549 of 550 seeds were equal and the other only cost too much.

The simulator could not simply be switched over. Half of its checkers read the second core's insides, and its reference model computes the second core's meaning.

## The simulator

| option | result |
|---|---|
| A second reference model, for the new meaning | Not built. The meaning is some 10,000 lines, and such a model has to change with each of its fixes |
| Only `serial` | It cannot find most of the faults below, since its networks have no mappings within a peer, no failing casts and no marks |
| **The simulator, with a sequential run in the model's place** | Kept. About 3% of fresh seeds failed at once, for a dozen causes |

A core gives the simulator three things, through `Insides`: its log, the transactions on a disk, and its own checkers. All that reads the second core is in `lab.simulation.second`.
Deleting it, with `lab.reference`, leaves one line in `Trial` and one method in `Host`.

What is lost: the second core said which transactions it showed, so each read under faults was compared with the model. The third has no such list, and promise 2 lets a read be no serial result of several origins.
Its reads are compared exactly only while one origin edits and nothing fails. Otherwise the marks judge them.

**`serial` stays, as a second generator under the same judges.** It loses disks with transactions that are nowhere else, keeps 100 edits in flight without a quiet phase, and changes definitions for real. The simulator's checkers of
acknowledgements and marks do not hold there. It still cannot shrink.

### Cost

Three cores of a busy machine, single runs.

| | seeds a second |
|---|---|
| Running the logs anew at each quiet phase, of which a case has ten. That was 70% of the time | 1.6 |
| Going on from the last quiet phase, unless the log's beginning has changed (the time includes shrinking) | about 2.5 |
| Also giving up at 30 million loop turns in place of 200 million, in a warm JVM | 12.5 |

A wrong guess: that the brute-force run would be what costs. Once it was incremental it took 15%. Half of the time went to the engines of one seed in a hundred, with invented keys on a cycle.

## The oracle of holds

The sequential run keeps what each peer was told. The oracle folds that again without the held transactions, and tests all rows with the lab's own constraints. It has no footprints, tallies or increments.

| option | result |
|---|---|
| One exact set of holds, from the rules | The rules do not give one. "The latest who brought what shows" has several readings if two transactions brought one value, if rows are merged, or if a binding decides a key. Choosing as the engine does would only copy it |
| Blaming the transaction after which the fault appears | Dropped on paper. If a delete uncovers a bad value, that blames the delete, and the rule blames who brought the value |
| Only properties: the tables, no fault, no hold that can be lifted | It accepts holding the wrong one of two rivals |
| **The properties always, and the exact set where each fault has one plain culprit** | Kept. In 2,000 seeds, 2,803 sets of holds were judged exactly and 2,675 by their properties |

It differs from the prototype's admission on purpose in two ways, and both found faults.
- It counts a gathered claim by its matches, and not by their sum. With a sum, the end of a held match cancels one that shows, and a row is missing that no hold explains.
- It lifts holds until none can be lifted. After one pass, oldest first, a valid transaction could stay held for good although its origin had corrected the value.

### Where the oracle was wrong
- It let an insert take a key that a hold keeps, if the insert replaced that row. That shows the held delete's effect.
- It called a hold needless when the transaction both updates a row and ends its last shown support. The rule allows either, so that now counts as neither needless nor missing.
- It took one rule from the engine, which the page lacked: a value that a held transaction has entered and brought here does not show because another row repeats it.

## What the first 2,600 seeds found

| cause | about | smallest case |
|---|---|---|
| An own edit is acknowledged and then held, as a mapping within the peer breaks a foreign key | 0.6% | one insert |
| An own edit is acknowledged and does not show, by five causes in merged rows and fills | 0.7% | two edits |
| A crash after a recovery, for a held row with NULL in its key | 0.5% | two edits and a lost disk |
| A hold that can be lifted | 0.3% | four edits |
| A row missing behind a held match | 0.15% | two edits |
| Half of an own transaction, behind a held own one | 0.15% | four edits |
| A deduction that starts and ends every two rounds | 0.1% | one insert |
| Other rows than the sequential run's | 0.1% | six edits |
| An acknowledged edit lost, as its keeper had gone back to a snapshot unnoticed | one seed | one insert, two faults |
| A recovery that never ends, under a clock that is a year back | one seed | two restores |
| Over 30 million loop turns | 1.5% | |

Few of these are differences from the sequential run, which is what `serial` was made to judge. Most were found by checkers that know nothing of any core.
The shares are rough, since not every seed was shrunk. The shrunk cases are in `lab/cases/third-core`.

| commit | seeds | wrong | over 30 million loop turns |
|---|---|---|---|
| the prototype, after its first tidying | 2,000 | 53 | 31 |
| with a fault in what ghosts send, which the sequential run found within minutes | 2,000 | 61 | 21 |
| 6d9b9000 | 6,000 | 53 | 87 |

## What the judges missed themselves

- `count` compared four of a campus's six tables, and so missed extra placeholder parents in the grade scales, which grading week on real processes showed. It now takes its tables from the schema.
  Its exit code had also forgotten a difference after the load.
- The oracle first counted matches that replace each other in one round, although nothing is sent for those. They are now netted before anything is held.
- It copies two more rules that admission gained: under `strict_order` a row is held with the transaction that entered it, and an own update waits with the own insert of its row. Both follow promise 2.
