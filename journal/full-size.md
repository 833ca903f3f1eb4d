# Grading week at full size

**Problem.** The peak had never run on 50 million rows. [Performance](../docs/performance.md) has the figures of the run that followed; this page has the comparisons, and what stands between us and the targets.

## Against earlier builds

Alternating, three runs each, on a quiet machine with 32 cores. Each run lasted 40 s, straight after its load.

| peers, edits a second | build | acknowledged, p99 | shown, p99 | slowest | ms a derived row |
|---|---|---|---|---|---|
| 300, 5,000 | 9e88edc5 | 17 to 27 s | 3.7 s | 21 to 30 s, void | 1.40 to 1.51 |
| | 08c6b91c | 0.49 to 0.82 s | 1.41 to 1.46 s | 3.0 to 3.2 s | 1.14 to 1.17 |
| 100, 2,000 | 6746174, the first core | 0.41 to 0.63 s | 1.05 to 1.18 s | 2.8 s; twice never, void | 2.26 to 2.39 |
| | 68958b4b, before [the cold start](cold-crowds.md) was mended | 2.7 to 4.1 s | 1.9 to 2.5 s | 5.8 to 7.6 s | 2.84 to 2.99 |
| 100, 2,000 | 0487a0a, the second core; stopped after 200 s | 28 to 47 s | never | never | 6.5 to 7.1 |
| | ebf61e8d | 75 to 121 ms | 0.58 to 0.76 s | 0.8 to 2.0 s | 1.32 to 1.46 |

The second pair ended our guess that the driver was what started cold: the first core had no such trouble with the same driver.

## At 50 million rows

9e88edc5 was void after 90 s, with a slowest edit of 37 s. 38972a67 carries the edits for ten minutes, but the new query each second voids its run.

We had judged the copy for SQL by runs with at most 7.5 million rows, which was wrong. At the full size the large campuses' copies fell behind until queries timed out.
In a later run on that network, at twice the rate, the `tables` threads of two of them were in `rq_qos_wait` in 60 of 60 samples. That is the kernel's throttle on writes from the page cache, which [the log](syncs-of-a-crowd.md) now passes.
The largest campus's thread had used 77 s of processor time in 41 minutes. In the ten minutes the machine was 57% in user code, 15% in the kernel and 18% waiting for the disk, with no steal.

So the disk is the limit at 5,000 edits a second, and the cores at 10,000: a row then cost 0.99 ms, which at that rate is 35 cores.

The disk also holds more: 587 bytes a row after the load, where c6bb2c74 had 402. Of 27 GiB, 20 were RocksDB's table files, 4 logs and 3 SQLite. We have not found which change that came with.

Not tried: a copy that is never synced while it runs, and so is made anew after a power cut; checkpoints on a thread of their own; fewer bytes for compactions to write.

## With campuses away

`--offline 5 --kill-hub --audit`, 500,000 rows, 60 s, alternating. All six runs were void, and none had a wrong final row.

| build | shown from when due, p99 | deliveries never seen | other complaints | held needlessly |
|---|---|---|---|---|
| 9e88edc5 | 35 to 52 s | 114, 17, 17 | 4, 140, 0 | 15.0 to 16.0% |
| 8febed00 | 2.8 to 3.6 s | 19, 17, 19 | 0, 143, 11 | 14.7% |

The output that was kept does not say what the other complaints were.

## At 50 million rows, with the copy that is never synced

Two earlier single runs, at 5,000 edits a second:

| | 2 million rows, 35 s, 4832e05b | 50 million rows, 10 minutes, fcadc80c |
|---|---|---|
| void for | one delete that overtook its student's enrolment | a campus that [fell behind for good](third-jobs-that-pile-up.md) |
| shown | p99 1.72 s | p50 0.67 s, p90 3.5 s |
| ms a derived row | 1.24 | 1.46 |

Then, alternately on 32 quiet cores: one load for each build, with seed 9303, and three times `--steps up,run,down --rate 5000 --seconds 120 --patience 60`. The rows were not checked. All six runs are void.

| | add9c172 | 57ca0f9c |
|---|---|---|
| queries that failed, of 36,000 | 0, 0, 0 | 0, 0, 0 |
| acknowledged, p99 | 5.8, 30.3, 26.3 s | 6.9, 12.4, 13.6 s |
| shown from when due, p50 | 10.2, 16.8, 12.6 s | 2.2, 1.9, 2.5 s |
| the slowest | not within the patience, each time | 44, 54, 33 s |
| ms a derived row | 1.85, 1.86, 1.86 | 1.62, 1.58, 1.62 |

So no query failed, though two minutes are shorter than the runs in which they did. The edits are late in two ways, and neither is traced:

- The p99 until acknowledged peaks 30 to 40 s after the start, and then falls. Code and caches are cold then, and the cores are 90% busy even later.
- In two runs of three the slowest edits took more than twice as long as any acknowledgement, and the p99 rose again at about second 60.

A row costs a third more than with few rows, which leaves these cores no room.

A run of ten minutes on another machine says nothing: its host kept 40% of the cores. It carried 4,000 edits a second with a p99 of a minute, and was broken off after 190 s.

## With a fresh seed, and a log of long turns

b5cec3c3 ran on 32 quiet AMD EPYC cores: one load with seed 41027, which took 806 s and left 713 bytes a row, and then three times `--steps up,run,down --seconds 120 --patience 60`.
**All three runs are void.** No query failed, and after the third none of 55,823,786 rows differed. No earlier build has run with this seed, so these figures compare with none above.

| | first | second | third |
|---|---|---|---|
| all answer after | 69 s | 65 s | 63 s |
| acknowledged: p50; p99 | 1.25 s; never | 136 ms; 23 s | 107 ms; 1.9 s |
| shown from when due: p50; p99; slowest | 38 s; never; never | 6.7 s; 124 s; 142 s | 7.0 s; 127 s; 146 s |
| ms a derived row | 2.43 | 1.73 | 1.72 |
| memory; disk for a row | 68 GiB; 927 bytes | 65 GiB; 1,018 | 65 GiB; 1,059 |
| cores idle; waiting for the disk, in ten seconds | 0%; up to 25% | 1 to 5%; up to 10% | 2 to 5%; up to 7% |
| written to the disk | 390 to 650 MB/s | 300 to 560 | 300 to 420 |
| GB written in 110 s: log; compactions; flushes; copy for SQL | 27; 19; 9; 4 | 25; 13; 5; 5 | 23; 13; 4; 5 |
| seconds of a core: engines; collector; compactions; copy for SQL | 2,359; 206; 184; 94 | 2,650; 156; 94; 107 | 2,690; 155; 84; 107 |
| [long turns](long-turns.md); those over a second | 44,000; 1,920 | 3,327; 53 | 2,563; 48 |
| their seconds: work; sync | 7,516; 10,509 | 916; 280 | 778; 116 |
| their share at c295; at c000, the largest campus | 1%; under 1% | 12%; 6% | 16%; 4% |

The long turns point to two causes, and neither is the saving of the copy.

1. **The first run waited for the disk**, at all peers alike: two thirds of the looks at long turns found a sync, and a ninth a write. It wrote half as much again for flushes and compactions as the later ones, for fewer rows.
   Our guess is that a load leaves all stores with compactions due at once, and that the flushes of the log queue behind those. The rates are of the whole disk, so this is not proved.
2. **In the others one small campus fell behind for good.** The transactions under way grew steadily, by some 250 a second, to over 30,000. c295 had the three longest turns of both runs, of about 5 s each.
   It was on a core for 3.4 to 4.3 s of each, stood 0.6 to 1 s for the collector, and did not wait for the disk. Nearly all looks found it in `Inbound.work`.
   An origin seals in order, so all who send through it must wait with it. The run did not record where the late edits waited.

c295 has only four partners, one of which is c000, and surrogate ids for its courses. `Shares` picks hubs by their count of neighbours, so c295 has the first compiler alone and a young heap of 48 MiB.
With this seed and 300,000 rows, `count` does not have it among the four busiest.

The cores have no room either, and a row costs more than in any valid run above. Writing a batch while the next turn runs was not built: the busy campus spent under 2% of its longest turns in syncs.

Side by side in `count --seconds 20 --rate 1500` with the first compiler, three times each, b5cec3c3 takes 544 to 550 µs for a row where ddbad5c7 takes 525 to 546. It allocates 106 kB against 97, and makes 11.6 puts against 10.8.
