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

[Performance](../docs/performance.md) has later runs on a quiet machine.

## Against the prototype, in turn
`week --peers 300 --rows 500000 --rate 5000 --seconds 60`, on another machine with 32 cores. 8a2fa4c4 is the prototype's core in the released host. 516e80b3 has these changes, and all that was mended in the core. Every run ended with 0 differences.

| seed | 7101 | 7102 | 7103 |
|---|---|---|---|
| slowest from when due, 8a2fa4c4 | 18.7 s | one delete was never named | 9.2 s |
| slowest from when due, 516e80b3 | **39.9 s** | **30.7 s** | **11.1 s** |
| µs for a derived row, 8a2fa4c4 | 960 | 925 | 923 |
| µs for a derived row, 516e80b3 | 1,173 | 1,199 | 1,048 |
| seconds that the cores waited for their host, in each run | 182, 184 | 46, 42 | 21, 2 |

**Here the newer build is worse in every pair**, and costs 14 to 30% more for a row. I had expected a gain. The delay is in the acknowledgements. My guess is that a load of 20 s leaves the peers cold, and that the shorter tick and the hubs' compilers
then take cores that are not there, while the new back-pressure holds commits back. That is not tested. The next step is to compare the tick and the hubs' options each by itself.

## The cost
A first query after a quiet minute may wait for up to 16,384 rows to be written, where it was 4,096. A peer keeps twice as many unwritten rows in its heap. A hub takes 512 MiB from its start.
