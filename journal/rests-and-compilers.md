# What a turn costs in a crowd

**Problem.** A derived row takes 150 µs in `count`, and 1,000 to 1,250 in real processes.

## Where it goes

We noted the processor time of 43,000 turns, at 50 peers on eight shared cores with 800 edits a second.

| a turn that | share of turns | of time | ms |
|---|---|---|---|
| only takes answers, seals and the like | 24% | 10% | 1.1 |
| shows rows | 21% | 14% | 1.8 |
| takes changes | 32% | 39% | 3.2 |
| does both | 13% | 19% | 4.1 |
| answers a client | 10% | 16% | 3.5 to 5.1 |

Sockets and the stream of changes are 0.6 ms of each. A turn with one change takes 2.0 ms, and each further change 0.13. So about half of the time is the fixed cost of turns, spread flat over hundreds of methods.
Our reading is that each turn finds the processor's caches cold; the machine has no counters to prove it. Of all threads' time, RocksDB is a quarter, the collector, SQLite and the syncs 4% each, and TLS under 2%.

## Options of the JVM

Groups of peers ran side by side in one network. The lines marked * are two runs with the groups swapped, and differences under 3% say little.

| option | engine's thread | |
|---|---|---|
| the optimising compiler, after two minutes | 11% less | It had taken more than the engine so far, and still took 70% as much |
| that without speculation; and without profiles of branches | 5% less; 12% less | It still took 53%; 39% as much |
| **a young heap of 48 MiB for 24, and huge pages for `malloc`** * | 3% less | The collector took 36% less. 17 MiB more a peer |
| more inlining by the first compiler * | 5% less, all of it in one of the two runs | A start takes a quarter longer |
| a memtable of 4 MiB, and earlier promotion * | 2% less | Compactions took that back |

**Wrong guesses.** That compiled code lay on small pages: it was on huge ones already. That beginning a segment of the log stalls a hub: it was 0.1% of its time.

## The rest

A resting peer read no socket, so a commit waited for up to a tick, and sheets about the same students added those waits up. A second selector now lets clients end the rest.
The tick is shorter than before while a thread queues less than 1.5 times as long as it runs, and then grows to 200 ms instead of 100. On shared cores like runs differed tenfold, so **what each gains by itself is not known**.

These are single runs, one after the other, with 300 peers and 2 million rows on 32 quiet cores (seed 4201). They include [the saved copy](saving-the-copy.md). Each cell is the p99 of the acknowledgement, that of showing from when due, and µs a row.

| | 5f680421 | 4832e05b | that, with no optimising compiler at the hubs |
|---|---|---|---|
| 5,000 edits a second, straight after the load | 236 ms, 1.38 s, 1,270 | 247 ms, 1.72 s, 1,241 | 485 ms, 1.81 s, 1,249 |
| 10,000 | 26 s, 27 s, 907 | 23 s, 25 s, 839 | 26 s, 27 s, 869 |
| 5,000, with the peers on 24 cores and the driver on the others | 242 ms, 2.25 s, 994 | 184 ms, 2.36 s, 986 | 461 ms, 2.28 s, 983 |

All runs of the first line were void, since the driver wrongly awaited a delete that had nothing to show. Those of the second were void too. So the gain is small, and showing got slower. The hubs' compiler does pay.

At 10,000 edits a second nearly all of the delay is in the acknowledgements. Three causes are possible, and we have not told them apart: the largest campus's window of 8,000 unsealed changes,
its sheets that wait for each other, and the driver's share of the cores.
