# The record at format 17

A model that wrote none of the peer's code tested the fixes since 3925fc24. The machine had 32 cores and was overloaded throughout, so no time here is a measurement.

## The record

The commands are those of [the earlier record](promises-of-identity.md#the-record). Every run is here.

| commit and seed | check | load | result |
|---|---|---|---|
| 95c474b9, 9101 | a term | 38 to 47 | No breach in 471 transactions |
| | `week --renumber` | 47 to 56 | No finding in 6,843 steps, and no difference in 67,670 rows |
| | `faults` | 56 to 85 | All 13 checkers passed |
| 24daa04e, 9202 | a term | 82 to 87 | **A stack trace in a log.** No other breach in 327 transactions |
| | that term again, to get the whole trace | | The same |
| | `week --renumber` | 74 to 87 | No finding in 6,290 steps, and no difference in 63,332 rows |
| | `faults` | 75 | **`ConnectedPeersGoOn` failed.** The other 12 passed |
| f39d4669, 9303 | a term | 28 to 30 | No breach in 570 transactions |
| | `week --renumber` | 28 to 31 | No finding in 6,857 steps, and no difference in 53,293 rows |
| | `faults` | 31 to 41 | All 13 checkers passed |

**The stack trace.** A restored peer learned that it was an old copy while its copy for SQL was being built. The engine answered that it was recovering, and `Follower` logged that as a failure and tried again. That code has not changed.

**The late sheets.** Three sheets showed over 12 s late at a campus that had just been restarted, and their waits named their origin, which was connected. One other peer was recovering, and one was frozen.
The sheets showed two seconds after that one had thawed. So the [earlier guess](a-registrars-stories.md#the-record), a lack of processor, may not be the whole cause. It is not traced.

## Fresh seeds

No author of a fix had used these. Each cell is the number that fail.

| commit, first seed | `LEDGER` | `IDENTITIES`, `TWINS` | `rights` | `term --rate 10` | `simulate --work 10` |
|---|---|---|---|---|---|
| 95c474b9, 5310000 | 1 of 400 | 0 of 150 each | 0 of 60 | 0 of 20 | 1 of 120, and 4 slow |
| 754f6f42, 5420000 | 3 of 400 | 0 of 150 each | 0 of 60 | 1 of 20 | 1 of 120, and 4 slow |
| fa0cb118, 5530000 | 5 of 500 | | | | |
| 24daa04e, 5640000 | 1 of 400 | 0 of 150 each | 0 of 60 | 1 of 20 | 0 of 120, and 3 slow |
| 60955a07, 5750000 | 6 of 600 | | | | |
| f39d4669, 5860000 | 5 of 800 | 0 and 1 of 150 | 0 of 60 | 1 of 20 | 0 of 120, and 1 slow |

That is 21 of 3,100 for `LEDGER`. Every seed that is wrong here is wrong with the engine of 3925fc24 too, but for the last term, 5860005. That tells another story there, and its shrunk script names a mapping under `stopped` with both engines, in ten runs of ten.
The slow ones were not compared. `simulate --only 5310097,5420064` lacks a hold by its oracle, which is not traced. The 17 files that were newly marked as known gaps at 24daa04e fail with that engine as well.

**A wrong guess.** We reported `LEDGER` 5420330 as a regression, since it passes at 3925fc24. But the judge had become stricter, and had left that edit out before. To compare engines, put the old `crosswalk.jar` first on the new lab's class path.

## A registrar's stories

These are [the same kind](a-registrars-stories.md) as before, with outages, lost disks and newcomers. Where an edit is refused with a way on, the story takes that way at once. The script is not in the repository.

| where | stories | wrong | no rest in 25 s |
|---|---|---|---|
| virtual time, at several commits with the new refusals | 1,362, with about 850 ways on | 2, both the laptop's number | 5, all on triangles |
| real peers, at fa0cb118 | 40 | 0 | |

| find | now |
|---|---|
| A host renumbers a visitor, and enters a newcomer under her number in the same transaction. One campus lost her | Refused, and right in two transactions |
| A laptop renumbers a visitor, and later her home does. Beyond a relay that has the number as its key, the laptop keeps its own. It does at 3925fc24 too | Cured. The laptop's copy keeps its id, so `Merge` did not ask whether its source had renamed it since. It now asks that of any row that has moved: `5-homes-later-number-replaces-a-laptops-beyond-a-relay` |
| On a triangle with ids, a swap by three transactions took 42 s of a core, nearly all in the third. In one transaction, which is refused now, it took about 6 s | The refusal had made that swap far dearer. [Pacing](numbers-that-overtake.md) has since cured that in virtual time; this story was not timed again |
| A student's twelfth number took 16 s, mostly in `Succession` | Cheaper, and listed |
| The undo of a correction is refused as `not_null` after its origin has undone a later one | Listed |

At 3925fc24, 50 stories side by side on a real triangle with ids came to no rest in 200 s. Which story did that is not known.

## Old folders

Real peers wrote stories with the old build, and were started with the new one. They had filled ids, a standing hold, and a laptop that was away with unsent edits.

| written by | opened by | stories | result |
|---|---|---|---|
| 3925fc24 | 95c474b9; 60955a07; f39d4669 | 20; 25; 20 | Every row and hold was as before, and all stories ended right |
| ddbad5c7, with numbers given only at home | 754f6f42; 60955a07; f39d4669 | 25; 20; 15 | Likewise |
| ddbad5c7, with numbers given by any peer | 95c474b9 | 20 | Six were wrong before the upgrade, and some rows changed in it. Five more were wrong once the laptop was back |

The three of those five that we read had a host's number that the old release had logged, as a delete and an insert, while the laptop was away. In one, the laptop's new name for a student went to the student who had got her number. We did not check that ddbad5c7 alone ends in the same way, and did not repeat this on a later commit.

`UpgradePointTest` now has disks of 3925fc24 after a host's swap in one transaction, since no scenario can type that any more. `OldPlaying` recorded them, with today's names for two packages.

## Earlier scripts

Of 279 scripts of earlier finds, 269 print OK at 3925fc24, among them all that lose a grade by a new number. Three fail for a cost, and two for a limit of `attach`. Five proved nothing: three lack an old release or nginx, one could not decide, and the one for a recovery that spins ran out of its five minutes.
The scripts on disks, guards, storage, libraries, heavy loads and upgrades were not run.

## Changed judges and proofs

| change | verdict |
|---|---|
| An audited week is timed by the deliveries that had to be named; its slowest edits; `UpgradePoint` for formats that migrate in place | Accepted. Only what the audit has found in the tables, or overwritten, goes untimed |
| `up` gives no extra time to a peer that refuses its token | Accepted. `RunningPeerTest` tests how that is told, but not the wait |
| `LEDGER`, `ONE_DATABASE`, `properties` and `term` allow the listed refusals | Accepted. `ONE_DATABASE` lets the undo of any number be refused, and only `LEDGER` requires the plain ones |
| Scenarios and histories that now swap in separate transactions | Accepted. Their expected rows are unchanged |
| `LEDGER` leaves out the undo of an edited entry of a merged row, an accepted delete that takes an older entry, and an edit of what its own transaction has renamed | Accepted, since rows with one key are one row, in the order of stamps |
| It leaves out a name on a flat exam when entries part, a reference by an id that a campus and its laptop share, and an exam's move beside an unseen delete | Accepted, as the contract leaves them open. Nothing random checks those edits now |
| `Foundlings` | Stricter, but for a row that is replaced as it leaves |
| With no mapped value that differs, a gathered newcomer is the same student | The proof holds. An unmapped value may not leave its campus |
| Without the log, a newcomer with all her shared values is the same | The proof holds |
| `apply --copy-kept-rows` | The refusal closes the loss, and the option does not. Importing the whole copy would put old values over later ones |
