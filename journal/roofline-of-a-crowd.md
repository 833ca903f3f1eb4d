# Where the time of 300 peers goes

**The question** was whether the core or the process round it limits 300 peers on one machine. It was answered on the prototype (1a4796ea, `HOST.md`), with a plainer meaning that cost half as much for a row.
300 peers and the driver had 20 cores and one disk, with 50 million rows and 5,000 edits a second. Each figure is from one run. [A host for 300 peers](a-host-for-300-peers.md) says what was built on it.

## Prices

In µs of processor time: in a tight loop, after emptying the caches, and sampled in the running network.

| | hot | cold | in place | cores, in place |
|---|---|---|---|---|
| sleep and wake | 40 | 62 | 147 | 0.9 |
| the rest of a turn's loop | | | 189 | 1.1 |
| write and sync | 57 | 213 | 373 | 1.9 |
| a frame through the sockets | 14 | 104 | 179 | 2.0 |
| its TLS | 2.8 | 69 | 48 | 0.5 |
| a put; in place, those of a changed row | 6.9 | 25 | 51 | 1.2 |
| a get, likewise | 4.5 | 85 | 52 | 1.2 |
| a row in the change stream | | | 41 | 0.9 |
| the core's own code for a row | | | 133 | 3.1 |

The core was a quarter of the 12.8 cores. At hot prices the wake-ups, syncs, sockets, TLS and puts would have taken 1.7 cores, and not 6.5. The profile was flat, which suggests that each of 300 JVMs wakes with cold caches. There were no hardware counters to prove it.

## Limits

| limit | computed | measured |
|---|---|---|
| Processor | 1.35 ms for a turn, and 0.21 to 0.26 ms for a row. So 18.5 cores carry 13,900 edits a second at a tick of 100 ms | Overloaded runs got 13,000 and 15,700 through |
| Latency | Six hops out, the answers back and the seal out are 18 turns, of 28 ms each: 0.51 s | Medians of 0.40 to 0.62 s |
| Latency without a tick | 50 ms, but 12,300 turns a second do not fit 20 cores | A p99 of 1.1 s, and 5 s for acknowledgements |
| Disk | 10,200 double syncs a second, flat out | It collapsed at some 6,600, beside SQLite's writes |

**So turns cost more than rows**: 8.2 cores against 6.2. That is why a peer on a crowded machine has a tick, and why a faster core alone cannot shorten it.

## What did not help

Each option ran on 15 peers of one run, against a fit over 215 others.

| option | processor time, at 5,000 edits a second | MiB |
|---|---|---|
| none | 1.01 | 142 |
| the optimising compiler, which was still at work after 12 minutes | 2.26 | 171 |
| huge pages | 0.94 | 148 |
| a larger young heap | 0.97 | 170 |
| write buffers of 4 MiB | 1.02 | 140 |

**A wrong measure.** At 20,000 edits a second, every edit still "showed" within 4.4 s, while acknowledgements took 43 s. The benchmark's clock began at the answer. It now also counts from when an edit was due.
