# What a derived row costs in the third core

**Problem.** With 300 peers and 50 million rows, a derived row took over 1,100 µs. Turns were 55 to 73% of that, and the collector 8 to 17%. The aim was to halve the two. They fell by a fifth to a quarter.

## Method

`count` keeps its rows in a tree in memory, and few enough that the cache has most. Its profile did not look like that of real peers, where scans and reads of RocksDB take a quarter of a turn.
So a copy of it was run on RocksDB: 12 peers, a million rows loaded by 9e88edc, 4 MiB each of memtable and block cache, the first compiler alone, the serial collector with 480 MiB of young heap, and 20 virtual seconds at 1,000 edits a second.
That profile matched. Other work shared the machine, and two runs of one build side by side differed by 9%. So small gains are given as shares of one profile.

| side by side | 9e88edc: turns + collector, µs a row | 0d4905e8 |
|---|---|---|
| first | 658 + 226 | 622 + 86 |
| second | 595 + 184 | 541 + 67 |
| third | 589 + 215 | 518 + 68 |

Allocation fell from 86 to 80 kB a row. Puts (9.7) and bytes written (1,295) did not change. Gets rose from 4.2 to 4.3, and scans from 2.3 to 2.5.

## What was kept

| change | gain by itself |
|---|---|
| `RowCache` keeps a row only until it has spoken and shown, or if it is used often (9a092220) | The collector took 2.6 s instead of 9.0, for 7% more scans and 1.5% more time in turns |
| "Often" is six uses and not three | The collector took 2.2 s instead of 3.0, for 4% more gets |
| No capturing lambdas, streams or generated record methods on a row's way (d48375bb, 3d3ec34c, 9b41cfdb) | Not measured one by one. With the cache, turns take 3 to 12% less |
| A tally's root has its latest differences | A third fewer bytes of tallies, and the flat costs below |

The old cache had the last 4,000 rows. At full size nearly all of them are never used again, and each is dozens of objects that the collector copies. The first compiler allocates a capturing lambda by a native call, which was 3.7% of a turn.

Once a sheet's speakers ran a turn after its commit, its rows left the cache in between, and a load took 1.05 scans a row instead of 0.65. That is why a row also stays until it has spoken.

## What lost

| design | gain | cost | commit |
|---|---|---|---|
| The latest saying under a key without its tau | 2.6% | 4% more puts, 10% more bytes, a migration | cfe7941b |
| A row's record notes that it has said nothing | 1.2% | 0.07 more puts and gets a row | 46aa5113 |
| RocksDB's filter for prefixes, for the scans of readers | 1.8% | It adds a filter entry for each prefix, and its use depends on the exact form of a scan's bounds. A missed reader is a wrong table | 8d25ec1f |
| Zstandard in the last level | Table files of 177 bytes a row, not 205 | About 2% more time | 8d25ec1f |
| 31 new rows in the cache instead of 250 | The collector took 2.7 s instead of 3.5 | 8% more gets, 7% more scans | |
| Huge pages; more inlining | none: 404 to 417 µs against 408 | | |

**Wrong guesses.** That speakers are woken in vain: of 402,000 runs, 14,000 were. That comparing classes first would speed up `Packing`: on an interface the first compiler makes `getClass` a native call, which cost 2%.
That the hot spots of a flat profile add up: most were misses of the processor's cache, and moved to the next reader of the same object.

## What is left

Of a turn, RocksDB's scans take 13%, its gets 9% and its puts 7%. No method of ours takes over 1.4%. The largest single job is finding a student's enrolments for each exam, at 13% with their decoding.
On disk, sayings are 46% of the largest peer's table files, rows 23%, the log and deposits 13% and readers 8%.

Not tried: finding a student's exams by their keys, instead of listing each as a reader of her and of her enrolments, which by estimate saves 1.5 puts a row; and storing an earlier saying as a difference from the next.
A row whose speaker first runs in a later turn does not store the hash of its reads, so its next run lists it as a reader again: 0.4 puts a row, on data that 46aa5113 had loaded.

## Flat costs

`crosswalk-lab flat updates away course course_away holds holds_away` compares the 100,000th with the 1,000th, on a ring with invented keys. These ran at 8d25ec1f.

| case | before | now |
|---|---|---|
| an update; with a neighbour away; when that returns | 1.0, 1.0, 1.8 | 1.05, 1.04, 1.13 |
| an exam of one course, and its delete | 1.5, 1.6 | 1.09, 1.15 |
| that delete with a neighbour away; when that returns | | 1.14, 1.23 |
| a standing hold, lifting it, and one with a neighbour away | 1.7, 1.3 | 1.09, 1.08, 1.08 |

`LATE`, `ENDING` and `DISTINCT` still grow. For `ENDING` it is not enough that a ghost's entries as a reader expire: the check of foreign keys walks the same ghosts, by an index that drops nothing.

## One edit over six hops

`crosswalk-lab fan-out` ran on six cores that other work kept busy. With 1,667 rows at each hop, and so 10,000 in all, five edits took 1.4 to 1.9 s. With 10,000 at each hop, ten took 5.2 to 19.7 s, the first of a run being the slowest.
Compiling took 32% of those young peers' time, the collector 30%, and turns 27%.

## A second look, at f2663aff

The aim was to halve the store's operations, and to quarter the allocation. **Neither was reached, and no short way to either was found.**
Twelve real peers had 5 million rows and the first compiler, on cores that other work kept full. These are shares of the engine's thread, in one profile each.

| | 600 edits a second | 2,200, an overload |
|---|---|---|
| scans; of those, of the sayings, and of a changed row's readers | 8.0%; 1.9, 1.5 | 13.3%; 3.6, 2.2 |
| gets | 5.3% | 7.8% |
| giving RocksDB the batch | 4.9% | 3.3% |
| writing and syncing the log | 6.3% | 3.3% |
| speakers' steps, with their reads | 14.6% | 20.7% |
| deciding which waves may show, and preparing overdue ones | 1.6% | 4.6% |
| of the whole process: compactions; the collector | 3.2%; 1.8% | 2.7%; 9.7% |

The last two rows grow with a backlog, so an overload feeds itself a little: `Decision.ready` and `Inbound.prepareParts` walk all waiting waves in each turn, and long turns keep their rows through young collections.

What 40,023 derived rows asked of the store, in `count --peers 12 --rows 400000 --seconds 15` with counters added:

| | times | what would remove it |
|---|---|---|
| a scan of a student's enrolments, by each exam's speaker | 46,700 | nothing short of another layout. A silent speaker needs it too, to know that it is silent |
| an exam listed as a reader of those enrolments | 40,100 | finding the exams by the prefix of their key |
| an exam listed as a reader of its course, its student or one enrolment | about 40,000 | for the course, the index, which has 32,000 entries for the same exams |
| a scan of sayings; of those, empty | 30,500; 10,900 | a note in the row, which lost above |
| a scan of a changed row's readers; of those, empty | 13,900; 11,400 | the filter for prefixes, which lost above |

| change | gain by itself |
|---|---|
| `Forwarding` remembers 16,384 hashes of what its neighbours are sure to have, where it had 256 stamps for each. Kept | In `count --peers 30 --rows 100000 --rate 1500 --seconds 60`, gets for a row were 3.12, 3.21 and 3.37 in the three thirds, and are 3.09, 3.03 and 2.97. Nothing else changed |
| A mark in place of the records of forwarded stamps. Not built | A neighbour gets only the entries that its messages name, so no mark says which it has |
| Finding exams by their keys, and not as readers. Not built | By the counts a fifth of the puts, which by the profile is about 1.5% of the time. It would wake speakers that have not yet run from their own birth, and those would date their rows by another wave |

Allocation is as flat as time. Of 71 kB a row, with compact headers, `Encoder` and its copies are 15%, the arrays of `Packing` 4% and `Tau.inRound` 3%. No other place has over 1.5%, and most are in `meaning`.
