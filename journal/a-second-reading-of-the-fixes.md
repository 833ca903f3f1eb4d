# A second reading of the fixes since 7673e4d9

A model that wrote none of the peer's code tested the fixes as they landed. It compared lists of failing seeds, corrected numbers on real peers, repeated [the record under faults](promises-of-identity.md#the-record), and read each changed judge against the promises.
The machine was overloaded throughout, so no time here says anything.

## The same seeds before and after

No author of a fix had used these seeds. Each cell is the number that fail.

| command | 7673e4d9 | 85f394fe | cad73c92 | ee52a392 | 36ea920e |
|---|---|---|---|---|---|
| `one-database --judge LEDGER --seed 710000 --seeds 400` | 77 | 77 | 15 | 10 | 10 |
| `one-database --judge IDENTITIES --seed 720000 --seeds 300` | 0 | 0 | 0 | 0 | 0 |
| `one-database --seed 730000 --seeds 300` | 1 | 1 | 0 | 0 | 0 |
| `rights --seed 740000 --seeds 200` | 1 | 0 | 0 | 14 | 0 |
| `regrades --seed 750000 --seeds 500` | 0 | 0 | 0 | 0 | 0 |
| `term --rate 10 --seed 760000 --seeds 40` | 11 | 7 | 3 | 2 | 2 |
| `properties --seed 770000 --seeds 30 lab/networks`, 510 in all | 2 | 3 | 4 | not run | 3 |
| `simulate --seed 780000 --seeds 300`, wrong and slow | 1, 2 | 2, 1 | 2, 1 | not run | 1, 1 |

`LEDGER` changed together with the engine, so its count alone proves little. The judge of 7673e4d9, run on the peer of cad73c92, fails 19 seeds, and on that of 36ea920e 13, all of them among the 77.

`term` and `properties` draw from what the peers show, so a new seed in their lists need not be a regression. Two of the newly failing stories of `properties`, played as scenarios, end alike at 7673e4d9. In the third, the new result is the one that promise 4 asks for, and the judge lags.

| regression | by | outcome |
|---|---|---|
| `simulate --only 780285`: traffic does not end | 4058c19a | It passes at ee52a392 |
| `simulate --only 780016`: an exam would pass to another course, and is not held | 4058c19a | Open |
| `rights`, 14 seeds: a limited laptop is sent a value that its campus does not show, where two peers have entered one student | f2393220 | Mended by 3a0785f9. None of the 200 fails at 36ea920e |

The last was a fix for new numbers, and only the judge of rights saw it. So run every judge, and not only the nearest.

## A registrar's corrections on real peers

There were 20 stories on three campuses with two laptops, 37 on seven peers with one-way, flat and bare tables of exams, and one on `examples/consortium`. All used the HTTP API and the command line.

| what you do | at 7673e4d9 | at cad73c92 and 36ea920e |
|---|---|---|
| Offline, give a visitor a number that her home then gives to a newcomer, and undo that | The host showed her with his grade for good, and a third campus with his name | Right |
| Fill a visitor's id, end the visit, renumber her at home, and enrol her again | The id was lost | Right |
| Offline, enter an exam on a flat table, while home swaps its student's number | Bo got Ada's name and exam everywhere, and nothing was listed | It is held, and entering it again lifts that. Meanwhile the flat campus shows it under Bo's number |
| Swap two visitors' numbers where only exams are mapped home | The next exam went to the other student | Refused |
| On `examples/consortium`, correct a course's code at south | North kept the old code, and `arrived` passed | 4058c19a has a scenario for it |
| Renumber a student at her home, after a flat campus has entered an exam for her by way of a third | She is there twice | The same |
| Do as `kept_elsewhere` says, and renumber a student on the flat exams, when another campus has an exam of its own for her | | That is held, so the way on fails there |
| Delete a copy of an exam, and undo that after home has swapped its student's number | Refused, with no way on named | The same |

## The record

Each line is one run, and none was repeated. The commands are those of the earlier record.

| commit | check | transactions or edits | result |
|---|---|---|---|
| 9e269559 | `faults`, seed 7101 | 875 | All 13 checkers passed |
| 9e269559 | a term, seed 7101 | 504 | No breach |
| 9e269559 | `week --renumber`, seed 7101 | 12,721 | No finding in 4,929 steps, and no difference in 60,763 rows |
| 36ea920e | `faults`, seed 7202 | 1,024 | All 13 checkers passed |
| 36ea920e | a term, seed 7202 | 538 | No breach |
| 36ea920e | `week --renumber`, seed 7202 | 11,253 | No finding in 4,742 steps, and no difference in 52,143 rows |

Both weeks time some edits as "never" shown, the second over one in a hundred. In each, one peer's stream could not be resumed, and the audit counts no delivery as missing or late.

Folders and backups that ddbad5c7 and 7673e4d9 had made on four real peers opened whole at 36ea920e. They had a hold, filled ids, new numbers and a laptop's unsent sheet, and old transactions could still be undone.

The record still has no attached PostgreSQL, no limited laptop and no change of definition.

## Changed judges and proofs

| change | verdict |
|---|---|
| [What no comparison can know](what-no-comparison-can-know.md) | It proved that no guess is right, and not that nothing can be done. A row that keeps its name and loses all its texts owed a stop, which it now has |
| [The four accidents](what-an-operator-cannot-be-spared.md), and the delete before a resit | They hold. That a later grant makes the two definitions equal is argued, and not recorded |
| `Followers`, `DoubtTest`, `RandomAdministrationTest`, `TermTest` | As strict or stricter |
| `holds.Reading` | Right by promise 2. But it calls the peer's own `Premise.withJoined`, and so cannot see a fault in that |
| `a-null-is-undone-after-a-regrade-with-a-new-number` | An undo may be refused, and one that brings nothing back still fails. It no longer checks that the model takes each turn |
| `TWINS` ends at an undo that both twins refuse; `rights` skips a student who leaves her number at a change of ranks | Accepted. The second would also skip one who had vanished |
| `LEDGER` let a third peer's correction show under both numbers of parted entries with ids | Rejected, and taken out again. Others' edits stay under the old number, whatever the key |
| `LEDGER` leaves about nine more cases of merged rows and netted edits open; `Foundlings` asks for no hold under a parted parent | Accepted, since the promises do not settle them. Each ends the judging of its whole history |
