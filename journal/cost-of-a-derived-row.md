# What a derived row costs

> This page is about the first core, which [was replaced](second-core.md) after commit 8910e27.

**Problem.** 5,000 edits a second change about 19,000 derived rows a second. On the rig's 24 cores that leaves 1.3 ms for each, and a row takes about 3 ms. This page is the
measurement that a remedy has to start from. Nothing on it has been changed yet. All figures are single runs at or near a603f41.

## In the engine

`VirtualWeek` with 48 peers, 150,000 rows and 800 edits a second, in one JVM with the optimising compiler and a store in memory that counts. For each changed row:

| | loading | running |
|---|---|---|
| processor time, the simulator's included | 114 µs | 176 µs |
| allocated | 114 kB | 159 kB |
| batches written | 0.04 | 0.72 |
| rows read from the store, and scans | 1.9, and 1.9 | 2.2, and 0.9 |
| row records written | 2.7, with 878 bytes | 3.2, with 1,442 bytes |
| index entries written | 1.1 | 1.4 |
| counters written | 0.2 | 3.4 |
| bytes in outboxes | 267 | 399 |

So a process spends ten to twenty times what the engine's logic needs. We had guessed at the echoes and the long witnesses, but those are within the 176 µs.

## In processes

On virtual machines with 8 AMD EPYC cores, which also ran the driver:

| peers | compilers | load | for each derived row |
|---|---|---|---|
| 24, with 4 million rows | the first alone | 400 edits a second, three runs of 90 s | 1.95, 1.88 and 1.97 ms |
| the same | both | the same | 3.80, 2.55 and 2.15 ms |
| 100, with 3 million rows | as `up` chooses | overloaded, at 1,000 and 1,667 a second | 2.95 and 2.84 ms |
| the same, just restarted | the first alone | 400 a second for 40 s, then 700 for 60 s | 7.4, then 4.0 ms |
| the same | that, with transparent huge pages | the same | 7.7, then 3.2 ms |
| the same | that, and frames gathered for 60 ms | the same | 6.1, then 2.7 ms |

The optimising compiler had not paid for itself after eleven minutes: it still took a fifth of the time in the second run. Overload does not make rows cheaper, although it makes turns larger. So the cost is not
mainly for each turn. That 100 peers pay half as much again as 24 suggests the processor's caches: each process has its own copy of the compiled code. This is not proved.

Sampled over 20 of the 100 overloaded peers:

| share | |
|---|---|
| 20% | exchange: joins 8%, picking 5%, exports 4% |
| 15% | sockets, TLS and the change streams |
| 13% | RocksDB's writes and syncs |
| 10% | gates, screening and admission |
| 8% | RocksDB's reads and scans |
| 7% | collecting garbage |
| 4% | encoding rows |

Across all of these, 5% goes to making lambdas, for which the first compiler calls into the JVM, and 5% to calls through interfaces.

## What follows

No one part is worth more than a fifth. The candidates are those that shrink all parts at once: compiled code that the processes share, fewer lambdas and streams on the way of a grade,
one write of a row in place of three, and a patience for frames that grows with the load.
