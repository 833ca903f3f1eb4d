# The promises that this round adds, and who checks each

The last list of promises was made at 5f680421, with 41 lines for the contract. Since then the contract has gained some sentences, and its open questions about who a row is have been ruled on.
The earlier judges had passed while grades were lost, because they left out the very edits that went wrong. So each new promise stands here with the check that would notice its breach, or with none.
The list was drawn up by somebody who wrote none of the peer's code.

`LEDGER` is `one-database --judge LEDGER`, with the feature in capitals. `term` and `week --renumber` are commands of the lab. [Why they are as they are](judging-by-what-the-author-saw.md) has its own page.

## Who a row is

| | promise | checked by |
|---|---|---|
| I1 | A new number or code is an update at every peer, whoever gives it. The row keeps its id, its unshared columns, its children and everybody's edits. | `LEDGER` (`NAMES`, `OTHERS_NAMES`, `IDS`); `term`; `week --renumber` |
| I2 | A child belongs to the parent that its author saw, and follows its new number, seen or unseen. Nothing is held for that. | `LEDGER` (`OUTAGES`, `REUSE`, `SWAPS`); `term` |
| I3 | A campus's own exams follow an arriving number, where the foreign key cascades or goes by id. | `LEDGER` (`ONE_WAY`) |
| I4 | A new number that would reach a peer which keeps the row under the old one is refused, naming that peer. | `LEDGER` accepts a refusal or an update, and nothing else. It does not read the message |
| I5 | Rows with one key are one row. If one of two campuses renumbers its entry they part, and others' edits stay under the old number until the last one follows. | `LEDGER` (`SHARED`) |
| I6 | A student whom one school deletes and another enters is the same student while her delete is held. Only an origin's own reuse of a number makes a newcomer. | No random judge, since these allow no hold |
| I7 | An undo of a NULL or a delete brings back what showed, corrections too, or is refused. | `LEDGER` (`UNDOS`, `HIDING`); `regrades` |
| I8 | An own row that joins a deleted parent leaves the peers beyond, also while its campus holds that delete. | No random judge |
| I9 | Twin ids never merge two rows in silence. | No random judge |
| I10 | History follows a row through a new key or a filled id, and names who entered each value. | No random judge plays new keys against history |
| I11 | A correction that has reached its row's origin stays there when the visit ends. One that a laptop made before it heard of that end still gets there. | `term`; `LEDGER` (`VISITS`) |
| I12 | A refused swap or undo of numbers names a way on, which works. A plain new number, and its plain undo at home or at a neighbour, are never refused. | `LEDGER` (`Renumberings`); the scenarios that the known issues name; [stories](the-record-at-format-17.md) |
| I13 | An exam for a student who has gone under another number never shows under her number's next owner, and his exam gets no id that was filled in for hers. | `simulate` (`Foundlings`); scenarios |

## Waiting, limits and accidents

| | promise | checked by |
|---|---|---|
| W1 | A wait never names a connected peer, outlasts its cause, or goes unlisted. | `faults` (`WaitsNameAbsentPeers`, `WaitingEnds`); `term` (`overtaken`) |
| W2 | Nothing shows that was made from a transaction which is still hidden there. A time-out decides who waits, and never what a read shows. | `faults`; `term` (`split`, `row without its values`); `week --audit` |
| W3 | No query fails, no peer runs out of memory, and no edit takes over 10 s between connected peers at the brief's load. | `week`, at the full size only |
| W4 | An `apply`, `restore` or `attach` that cannot be sure changes nothing, says why, and names a way on. An upgrade is not refused for a hold or an absent laptop. | Their own tests; no record |
| W5 | A limited laptop may change what was within its rights in what it had been sent. Nothing later takes an accepted edit back. | `rights` |
| W6 | Stored data of every release opens whole. | `EarlierReleaseTest`, `UpgradeTest`, `UnfinishedWorkTest` |
| W7 | `apply` refuses a change that could take kept rows away, until their mapping is back or they are copied. | `KeptSourcesTest`; no record |

## An attached PostgreSQL

| | promise | checked by |
|---|---|---|
| P1 | One commit is one transaction, and changes of different rows are not netted by key. | The connector's own tests; no record |
| P2 | A row is the same row only if the log says so. A key that now stands for somebody else is a delete and an insert, or a stop. | `RandomAdministrationTest` |
| P3 | A newly shared column, or a database that is attached again, enters only what its applications have written. | The connector's own tests |
| P4 | What `attach` cannot follow, or would harm, is refused when it starts. | The connector's own tests |
| P5 | Without the log, a student or course with any other shared value stops `attach`, until somebody vouches for it. | `AttachedWithoutTheLogTest`; no record |

## Promised, and not yet there to check

The contract also speaks of `erase`, of `history_days` and of values that are made final. This record has no check for them.

## The record

Real peers were killed, frozen, cut off, restarted, restored and wiped under load, on eight cores of an overloaded machine. Each line is one run, and none was repeated. The second check is the script from which `term` was made, on real processes.

| commit | check | transactions or edits | result |
|---|---|---|---|
| dd8773a4 | a term, twice | 401 and 392 | The first passed. In the second, status named a mapping that withheld nothing |
| c3c42cf8 | `faults --peers 6 --seconds 60 --rate 4 --tangled --seed 31` | 954 | All 13 checkers passed |
| c3c42cf8 | a term | 491 | Status named two mappings that withheld nothing. No other breach |
| c3c42cf8 | `week --renumber --peers 12 --rows 12000 --rate 250 --seconds 45 --mishaps 6 --audit --seed 31` | 11,277 | No finding in 5,614 steps, and no difference in 58,168 rows |
| 9537038c | the same `faults`, with seed 41 | 975 | **W1 broken.** While their origin was recovering, three transactions still named a peer that had been back for 10.1 s |
| 9537038c | a term | 467 | **I2 and promise 1 broken.** A laptop with ids ended with 20 holds and 41 wrong cells, since a course "would be another row than it was entered for". No course had been renamed |
| 9537038c | the same `week`, with seed 41 | | No finding in 5,410 steps, and no difference in 56,483 rows |

That hold needs no new number. At f07e81c9, `term --rate 10 --seconds 20 --keys IDS,ALL_IDS --without RENUMBER,RENAME,REGRADE,CORRECT,STUDENT_ID --faults OFFLINE --seed 3` shows it in virtual time. It came in 1 of 64 such seeds at 9537038c, and in none at ddbad5c7. Those courses are made only from visitors' exams, so one guess is that a course which goes and comes again counts as another row. In the same seeds, status named a mapping that withheld nothing 10 times, and at ddbad5c7 12 times.

The record has no attached PostgreSQL, no limited laptop and no change of definition.

## The same seeds before and after

| `one-database --judge LEDGER` | ddbad5c7 | b5cec3c3 | 9537038c |
|---|---|---|---|
| `--without OTHERS_NAMES,SHARED,FLAT,ONE_WAY --seed 10000 --seeds 600` | 48 | 4 | 3 |
| `--seed 20000 --seeds 400` | 142 | 115 | 71 |

Comparing the two lists of failing seeds, and not their lengths, caught three regressions within minutes of their landing. In the worst, undoing a new number took back a regrade of another campus's exam, in 9 of these 1,000 seeds. No kept test had noticed.

## What was still wrong at 059ade6e

| promise | what you do | what goes wrong | shown by |
|---|---|---|---|
| I5 | Renumber a student whom another campus has entered too | The other campus's student is missing at yours | `LEDGER --with SHARED` |
| I1 | Renumber a student for whom a campus that keeps her name on each exam has entered an exam | She can be there twice | `LEDGER --with FLAT` |
| I4 | As a host from which only exams are mapped home, swap two visitors' numbers and enter an exam | At home it goes to the other student, and nothing is listed | by hand |
| I1 | Offline, give a visitor a number that her home then gives to a new student | At home the two become one row, and nothing is held. At ddbad5c7 she stayed under her old number | by hand |
| 5 | Give a renumbered row two more numbers on the two sides of an outage | The earlier one wins | `LEDGER --without SHARED --with OTHERS_NAMES --seed 30096` |
| I1 | Renumber a student between two visits | The host's id for her can be lost | `term --rate 10 --seed 2008` |
| 2, 4 | Renumber a student again while a host's exam follows her | The exam can vanish for a while, or a valid edit be refused | `term --rate 10 --seed 2005`, 2020, 2047 |
| I2 | On a laptop that has grades and no students, enter an exam while its student is renumbered | Its campus holds the whole sheet | by hand, on `examples/consortium` at b5cec3c3 |
| 2 | End a visit behind a cut | A peer can show an origin's earlier grade after its later one | `term --rate 20 --seconds 30 --without RENUMBER --seed 284`, at 9537038c |

A seed of `term` draws from what the peers show, so it tells another story once the engine's timing changes.

The hold of a gathered course was mended by d6d7444c, and the merge at home by a8d95968, after which only the host shows the two as one.
