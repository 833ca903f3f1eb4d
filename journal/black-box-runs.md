# The runs before the last

> But for [its last two sections](#earlier-runs-of-the-second-core), this page is about the first core, which [was replaced](second-core.md) after commit 8910e27.

[The manual](../docs/development/faults.md) has the method. These are the earlier runs, each a single one, and [the last](#the-last-runs-of-the-first-core) follow. All the earlier ones on three machines failed.

## Three machines

All 180,027 edits were acknowledged in each, no step broke a constraint, and every read that was judged matched a step.
A run before these, at 8d59193, is under [refusals](auditing-grading-week.md#refusals).

| commit | at rest after | differences in 1,702,726 rows | split, of about 34,750 | changes that went back | named early, unnamed | what stood out |
|---|---|---|---|---|---|---|
| 4ab557c | 440 s | 0 | up to 175 | 12,431 | 1,270, 185 | rows that had shown were held again, and a peer refused edits of them |
| b1aa4b8 | 475 s | 0 | 19 | 161 | 70, 23 | a correction made away from home lagged behind its sheet |
| 6e9e6e3 | 410 s | 0 | 18 | 90 | 116, 6 | so did deletes |
| 1ef4cd4 | 355 s | **5** | 31 | 387 | 88, 5 | two grades at two wiped peers stayed `arriving` until a restart |
| 3b26586 | 370 s | 0 | 6 | 373 | 37, 1 | names became placeholders downstream of a wiped peer |
| 7bc57ad | 520 s | **2** | 8 | 273 | 59, 0 | a grade stayed `arriving` at a peer that had never been stopped |
| ca5469d | 530 s | 0 | 5 | 82 | 88, 0 | a recovered peer's first read still lacked 19 values |
| c6c38b7 | 550 s | 0 | 3 | in 22 cells | 51, 1 | rows vanished or took an earlier value while a backlog arrived |
| a603f41 | 395 s | 0 | 0 | 4 | 0, 0 | a recovered peer's first read lacked an enrolment; on a ring, a name was a placeholder for 9 s |
| 11d3d2d | 660 s | 0 | 2 | 159 | 0, 1 | a hub took back 74 cells for 5 s, rows from the load among them, a second after a wiped peer on their route was ready. Another peer took back a whole sheet for 3 s. The name again |

A cell that goes back and returns counts as two changes. The same cells went wrong from run to run, although the timing differed, which pointed to the data rather than to races.
The nodes' processors are shared, so the times to rest do not compare commits.

The run at 11d3d2d was the slowest and much worse than the one before it. Its load took 266 s instead of 81 s, but on one machine the two commits loaded 50,000 rows in 42 s each,
so the nodes were the likely cause. No later run was as slow, so none proves that its two large events are mended. Its one unnamed delivery was the audit's
mistake: a change of faculty that showed only on exams entered after it.

The peers that the faults hit were not recorded before a603f41, and may have been others. Since that run the audit also judges an origin's order and own edits, by listing the holds with each read.
In virtual time that check first gave a false alarm, because it asked an engine that was a step ahead of its readers. A real peer answers only once that step is on disk.

## One machine

| run | commit | result |
|---|---|---|
| `week --peers 24 --rows 60000 --rate 200 --audit --offline 10 --seconds 300` | 6e9e6e3 | 14 of 6,215 deliveries were split, and 1,251 changes went back |
| the same with `--mishaps 10 --seconds 120` | 8a62f6c | 1 of 2,519 deliveries was split |
| `faults --peers 8 --seconds 90` | 8a62f6c | a wiped peer's sheets went back to old states downstream |
| the same, on three cores | c6c38b7 | a sheet took 15 s to a neighbour that had just returned |
| `week` with `--mishaps 10`, on four cores | c6c38b7 | 7 cells went back, and 17 deliveries were named early |
| the same on two cores of a busy machine | 4eafb32 | no verdict: half of the answers took over 4 s, and the driver gave up on a recovery after 90 s |
| both, on eight cores each | 3be33af | passed |

## Virtual time

| commit | `simulate`: failed, undecided | `faults --virtual 1000`: failed | what was new |
|---|---|---|---|
| 3b26586 | 79, 16 of 70,000 from 2,000,000 | 50, from 200,000 | honest frames were refused as malformed; a transaction that was being admitted was not listed as held |
| b904a2b | 145, 8 of 100,000 from 2,100,000 | 75, from 220,000 | a wiped peer's first read had sheets without their grades |
| 00b6afa | 114, 16 of 100,000 from 2,200,000 | 51, from 230,000 | nothing |
| c6c38b7 | 94, 12 of 100,000 from 3,000,000 | 11, from 300,000 | |
| f937073 | 37, 8 of 100,000 from 20,000,000 | | 34 were too slow. In one a deleted row came back for good, which 1305993 mends |

The first stopped short because three batches hung: the time limit counted only calls of the engine, and large work had moved into jobs.

The second and third include 29 and 31 lost edits that were the simulator's own mistake: it picked the edits that a wipe may lose by their stamps, and a clock had gone back.
The first guess, that status counted too few, was wrong. The faults in the last column came with changes made for something else, and the fixed seeds of the tests are too few to show one case in 3,000.
The virtual fault test shows in three minutes on 32 cores much of what takes a quarter of an hour on three machines.

## Where a test was made to fit

Each was measured at b904a2b by taking the allowance out.

| allowance | seeds | more failures without it |
|---|---|---|
| With tiny windows, a link counts as stuck after 60 s, and not after the 4 s of a real peer | 1,200, with `campuses` and `invented_ids` | 2 split transactions, without any fault. The allowance is gone since 4de6184 |
| No change of definition at a peer with two unanswered edits | 1,500, with `redefinitions` and `concurrency` | 1 of `OwnEditsShowAtOnce`, which cannot see a step that a rebuild drops |

## The last runs of the first core

Each is a single run, and the faults are rare enough that one pass proves little.

### Three machines

| | ef551ba | 3be33af | f937073 | 1305993 |
|---|---|---|---|---|
| verdict | passed | passed | **failed** | passed |
| steps and reads judged | 94,866 and 4,202 | 95,758 and 4,034 | 95,522 and 4,184 | 96,898 and 4,296 |
| split, of about 35,000 deliveries | 0 | 0 | **1** | 0 |
| other findings of the audit | 0 | 0 | 0 | 0 |
| wrong rows, of 1,702,726 | 0 | 0 | 0 | 0 |
| holds that did not lift | 0 | 0 | **45** | 0 |
| at rest after | 475 s | 450 s | 470 s | 480 s |
| half of the edits shown everywhere after | 196 s | 160 s | 187 s | 200 s |

All 180,027 edits were acknowledged in each, with no refusal. `up` takes three to five minutes to start 100 peers on so busy a machine, which is most of these times.

Neither failure at f937073 is explained, and no change has been made for them:

- **Holds at rest.** Two peers still listed 16 and 29 transactions of one hub as `waiting_for_peer`, with all their links connected and idle. The transactions
  date from the first cut, and both peers lost their power later. No row was missing.
- **The split.** A sheet showed without a correction made away from home, which came 30 steps later.

### One machine

| run | commit, cores | result |
|---|---|---|
| `faults --peers 8 --seconds 90` | 1305993, eight | All seven checkers passed, with 14 faults and 4,058 transactions |
| | f937073, three that other tests shared | **Failed** `ConnectedPeersGoOn`: a sheet took 15.7 s to a neighbour that had just returned. The other six passed |
| `week --peers 24 --rows 60000 --rate 200 --mishaps 10 --seconds 120 --audit` | 1305993, eight | Passed, with six mishaps: no finding in 19,304 steps, and no difference in 157,065 rows |
| | f937073, four that other tests shared | Passed, but its first recovery lasted as long as the load, so it had no other mishap |

### Virtual time

`simulate --seed 21000000 --seeds 100000 --shrink 0` at 1305993, in batches of 2,500 on 80 cores, took six minutes:

| | seeds | for example |
|---|---|---|
| passed | 99,939 | |
| undecided: too large for the reference | 15 | |
| **failed** | **46** | |
| `TooSlow` | 45 | 21002573 |
| `StepsAreWholeTransactions` | 1 | 21034229 |

No seed lost an acknowledged edit, broke a constraint or ended with wrong tables. These seeds have no undos and no changes of definition, which are played only on request.

| test | commit | failed |
|---|---|---|
| `faults --virtual N --peers 5 --seconds 40 --rate 4` | 25d0bc5; f937073 without 31faf9e | 0 of 1,000 from seed 300000; 0 of 400 each from 307000 and 311000 |
| `StormTest`: grading week under overlapping faults | f937073 without 31faf9e; 1305993 | **2** of 288 from 52000, both overtaken and not held (52103, 52340); 0 of 80 more |
| `LostDiskStormTest`: the same with lost disks | 29ab6f3 | **2** of 60 from 400 |

## Earlier runs of the second core

| run | commit | result |
|---|---|---|
| three machines, 135 peers | e7e8432; aa04457 | older values showed for up to 1.5 s; passed, with half of the edits shown within 12.4 s |
| 300 peers, 300,000 rows | 89dc8ab, f301ecc, 8d548ed, 402de38 | none caught up, and memory ran out or nearly so. [The board](the-board.md#on-three-machines) has the figures. Without faults, 99% of the edits showed within 6 to 8 s |
| 300 peers, 1,000,000 rows | 4d56daf; 89dc8ab | out of memory after 430 s; given up while loading |
| `faults --peers 8 --seconds 90` | aa04457; 44b895a | two of three plain rings and both tangled ones failed `ConnectedPeersGoOn`, with up to 44 s; two with restores passed |
| `faults --peers 5 --seconds 60 --rate 4` | cf3872a, on a busy machine | broke off, as a peer did not recover in 90 s |
| `week` with 24 peers and mishaps | aa04457 | passed |
| `week --peers 30 --rows 1000000 --rate 300 --laptop-edits 200000 --seconds 180`, on 32 cores | 006e64b, 0575a65 | no difference in three runs. The backlog took 141 to 158 s, and live edits 2.0 to 2.4 s at p99. Of two runs before the present choice of premises, one had **six differences** and one did not get through its check. Neither cause is known |
| virtual rings | 44b895a | 5 of 300 plain and 67 of 100 tangled ones failed `ConnectedPeersGoOn` |
| `simulate`, 33,000 seeds | 1fa9b59 with 6334514 and 2301c96 | 15 wrong, 19 over 2 MB, 402 slow. `ReadsKeepToTheLimit` did not exist yet |
| 2,000 seeds with wipes or restores; 52 storms with lost disks | f3f22d6 | 2 wrong; 4 wrong |

## The runs before d496f29

All but [the last table](#later-commits) are from commit 5d4241b, on seeds that were fixed beforehand, and each run had machines of its own with 8 AMD EPYC cores and 31 GiB. Every run is listed.
[The section above](#earlier-runs-of-the-second-core) has earlier ones. **This core has not passed the audit with 300 peers.**

| promise | verdict |
|---|---|
| 1 | No checker found a lost edit. The runs with 300 peers were not judged |
| 2 | **Broken** in virtual time: transactions showed in parts or were overtaken. Real processes showed neither |
| 3 | No read broke a constraint. **Broken** in 2 of 100,000 random networks, where an acknowledged edit did not show at its own peer |
| 4 | **Broken** in virtual time: rows flickered, and deleted ones showed again |
| 5 | **Broken**: 300 peers did not converge, connected neighbours waited over 10 s in 8 of 9 real rings, and at least 5 of 100,000 random networks came to rest on wrong tables |

These runs do not look at what leaves a peer in readable form, and change no definition and retire no peer. Distrust, `accept_deletes` and wrong clocks are only in the simulator's.
Those are left to [the scenarios](../docs/development/faults.md#what-no-test-on-real-processes-covers).

### Three machines

| peers, rows, edits a second | seed | result |
|---|---|---|
| 300, 300,000, 1,000 | 11 | **Failed**: 37,532 of about 180,000 edits had shown everywhere after 795 s, and all three machines had run out of memory |
| | 12 | **Failed**: 62,444 after 795 s, and one machine out of memory |
| | 13 | **Failed**: 78,827 after 800 s, and one machine out of memory |
| 135, 100,000, 200 | 14 | Passed. All 36,004 edits were acknowledged, with no finding in 31,876 steps and 1,127 reads, and no difference in 290,978 rows. At rest after about 240 s. Half of the edits showed everywhere within 3.9 s, and 90% within 45 s |

The runs with 300 peers were stopped once the kernel had killed peers in each, so their steps and tables were not judged. They were loaded with `--load-transaction 200`, in 49 to 60 s.
After a power cut, `up` took five minutes or more to start 100 peers, and in three of six cases it had not started them all by the end. The running ones use every core on the notices of the largest origin,
which [reach every peer](the-board.md).

### One machine

`faults --peers 8 --seconds 90`. Only `ConnectedPeersGoOn` failed, and the other ten [checkers](../docs/development/scenarios.md#the-fault-test) passed in all nine runs.

| with | seed | transactions | slowest sheet to an unharmed neighbour | versions of a sheet that never showed there |
|---|---|---|---|---|
| the usual harms | 11 | 4,072 | **12.3 s** | |
| | 12 | 4,005 | **11.2 s** | |
| | 13 | 4,074 | | **3** |
| `--tangled` | 11 | 3,425 | **24.6 s** | **2** |
| | 12 | 3,308 | **26.4 s** | **1** |
| | 13 | 3,304 | **24.5 s** | **4** |
| `--harms RESTORE,LEG,KILL` | 11 | 3,959 | passed | |
| `--harms WIPE,RESTORE,WIPE_OFFLINE,LEG,KILL` | 11 | 3,878 | **10.9 s** | |
| | 12 | 4,057 | **13.5 s** | **1** |

A checker keeps only three complaints for each peer, so there may have been more late sheets, and slower ones.

| `week --seed 11 --peers 24 --rows 60000 --rate 200` with | result |
|---|---|
| `--mishaps 10 --seconds 120 --audit` | Passed, with nine mishaps: no finding in 17,026 steps and 129 reads, and no difference in 154,002 rows. Half of the edits showed everywhere within 1.1 s. The p90 is infinite, because 487 of 19,334 deliveries were overwritten unseen or came while a stream was lost |
| `--laptop-edits 20000 --seconds 40` | No difference in 185,386 rows. The backlog took 27 s, and live edits 4.4 s at p99. Steps are not audited in this run |

### Virtual time

`faults --virtual 300 --peers 5 --seconds 40 --rate 4`:

| ring | from seed | passed | failed `ConnectedPeersGoOn` | had a wrong read |
|---|---|---|---|---|
| plain | 8100000 | 299 | 1 | 0 |
| `--tangled` | 8200000 | 263 | 36 | 1: in 8200233 a restored peer showed a sheet with another version's roster |

In the few tangled rings that were traced, neighbours waited for a stuck binding, for a correction by a campus that does not route its row, or for a recovery. None of those is [bounded](../docs/guarantees.md#waiting-for-a-peer).

[The simulator](../docs/development/testing.md#the-simulator) played 100,000 seeds from 300000000 with all default features, 3,125 on each of 32 machines. `simulate --seed N` plays one again.

| verdict | seeds | for example |
|---|---|---|
| passed | 98,881 | |
| of those, with a **wrong turn** that was only counted then, as an own edit met bound placeholders | 416, with 565 such turns | |
| **wrong**: `ReadsKeepToTheLimit` | 99 | 300010986, 300084950 |
| **wrong**: `ReadsAreExact` | 22 | 300020123, 300051284 |
| **wrong**: `OwnEditsShowAtOnce` | 2 | 300040599, 300044942 |
| **wrong**: an edit had no answer two minutes after the last fault | 3 | 300094611 |
| **wrong**: `TrafficEnds`, as work went on for over two minutes | 3 | 300001076 |
| stopped by `TrafficEnds` at 2 MB | 53 | |
| slow | 920 | |
| undecided | 17 | |

A seed ends at its first objection, so the table hides wrong final tables behind wrong reads. The 129 wrong seeds were played again without the two checkers of reads: five failed `PeersConverge`
(300004862, 300046669, 300051284, 300054577, 300076183), 89 passed, four failed as before, and 31 were slow on machines that had other work. It is not known for each wrong seed whether the peer or the checker is at fault.

Of the turns with steps in the seeds that passed, 1,667,732 were judged exactly, 917,652 within the limit, and 51,986 not at all.

[Storms](../docs/development/testing.md#grading-week-in-virtual-time), 1,024 of each kind:

| test | from seed | passed | wrong | unfinished | storms with each finding |
|---|---|---|---|---|---|
| `StormTest.nothingFlickersOrShowsInParts` | 11000000 | 1,014 | 5 | 5 | 3 split (11000018), 1 overtaken (11000245), 1 went back (11000332) |
| `StormTest.norDoesItInSmallPieces` | 13000000 | 1,018 | 6 | 0 | 2 split, 3 overtaken, 1 held again and went back (13000994) |
| `LostDiskStormTest` | 12000000 | 997 | 26 | 1 | 17 went back (12000049), 6 split, 6 overtaken, 4 held again, 3 named early, 1 unnamed, 1 refused edit (12000422) |

A storm takes about a minute. The unfinished ones were stopped after several: 11000024, 11000067, 11000701, 11000835, 11000949 and 12000539.

### Later commits

The core has since changed how it works out ends and what a recovery sends. Only the seeds of 14 of the 32 machines were played on that code, and no real process.

| | 5d4241b | 4a8dc9e | 5ecfd9c |
|---|---|---|---|
| of 43,750 random networks: passed | 43,240 | 43,319 | 43,320 |
| **wrong** | 56 | 55 | 61 |
| over 2 MB, slow, undecided | 17, 424, 13 | 36, 328, 12 | 22, 334, 13 |
| of 448 storms with lost disks: passed | 438 | 437 | 421 |
| **wrong** | 9 | 11 | 15 |
| unfinished | 1 | 0 | 12, as the machines' time ran out |

Seven storms that passed at 5d4241b are wrong at 5ecfd9c, such as 12000178 and 12000393, and one that was wrong passes. Other frames give other timings, so that may be chance, or recoveries may have become worse.
Nine of those 15 pass at 21e41f4, which mends their commonest cause: a deleted grade came back to its origin in a neighbour's recovery. No other storm was played on that commit.
