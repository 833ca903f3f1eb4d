# A host for 300 peers

## The problem
With the third core in the released host, grading week on 300 processes was void: `week --peers 300 --rows 2000000 --seed 101 --seconds 60` showed its slowest edit 23.8 s after it was due. Up to a tenth of the cores were idle meanwhile.
The benchmark had hidden such runs until then, because its clock began at the acknowledgement. It now also counts from when an edit was due.

## Options
The prototype (1a4796ea, `HOST.md`) had measured these with a plainer meaning, in single runs.

| change | its figures | taken |
|---|---|---|
| The tick reaches 100 ms when a thread queues three times as long as it runs, and not 0.7 times | A tick of at most 25 ms took the p99 from 1.27 to 0.50 s. Without relief for the disk it took it to 2.84 s | yes |
| The copy for SQL is written every 60 s or 16,384 rows, each peer at its own moment. It was every 10 s or 4,096 rows, at all peers in the same second | With the next line, 2.15 to 0.87 s, and 5.0 to 1.5 cores | yes |
| That copy is synced in pieces | Not separated from other load on the disk | no: it reads a descriptor out of SQLite's own structures |
| RocksDB syncs its files every 512 KiB | not by itself | yes |
| Six hubs get the optimising compiler and a young heap of 256 MiB | Collecting was a fifth of a hub's time. Not by itself | yes |
| The log is written past the page cache, into recycled segments | A sync from 13.0 to 6.1 ms | not yet: it has met no power cut |
| Only turns that answer a client sync twice | 2.32 to 0.50 s near the disk's limit | no: it weakens a check |

## Results
The four were made together, so **what each gains by itself is not known here**. These are single runs of that command straight after the load, on 32 cores that other work shared.

| | 6d590251, before | 91ebe7b3, after |
|---|---|---|
| loading | 54 s | 39 s |
| acknowledged, p50 and slowest | 0.21 and 19.0 s | 0.12 and 8.3 s |
| shown everywhere from when due, p50 and slowest | 1.81 and 23.8 s | 0.91 and 18.0 s |
| transactions under way at the end | about 2,000 | about 450 |
| processor time for a derived row | 962 µs | 1,106 µs |

Both are void. The shorter tick buys latency with processor time. A further run of the second build, beside 100 more peers of another test, was late by 54 s and drained by itself.
Its check found 10,293 rows too many, which no small judge had seen: a change of the meaning had left placeholder parents in a table that `count` did not compare.

[Performance](../docs/performance.md#the-third-core) has the runs on a quiet machine.

## The cost
A first query after a quiet minute may wait for up to 16,384 rows to be written, where it was 4,096. A peer keeps twice as many unwritten rows in its heap. A hub takes 512 MiB from its start.
