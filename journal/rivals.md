# Comparing fairly with SymmetricDS and logical replication

> The method stands. The figures and faults are those of the first core, which [was replaced](second-core.md) after commit 8910e27.

The goals were four times SymmetricDS's rows a second at a tenth of its p99, and a tenth of PostgreSQL's wait behind two
million rows. They came from smoke runs in which SymmetricDS did 5,000 rows a second and PostgreSQL's wait was 12.8 s. A
win over a badly set-up rival says nothing, so the rivals were tuned first. The results are in [docs/rivals.md](../docs/rivals.md).

## The method

- One driver serves all three systems. It learns that a row has shown by querying for it, since that is the one way that all have.
- A row's cells follow from its id, so the check of every row at every peer needs no record of what was sent.
- "A live edit behind a backlog" can be the origin's own or somebody else's on the route. They differ by orders of magnitude, so both are reported.
- Logical replication by default shows rows that the subscriber has not synced. That is turned off, since Crosswalk never does.
- SymmetricDS can spread a table over parallel channels. That gives up the order of one origin's transactions, which the others keep, and was not tried.

Below, each line is one run of commit `71ef120` with 200,000 rows and a steady spell of 10 s. Four ran at once on 8 cores
each, or two on 16 for seven peers, so only large differences count. Every finished run had every row right.

## SymmetricDS

The start: JDK 17, pull links, jobs every 10 ms, the bulk loader, batches of 10,000, no compression. One change at a time, on two peers:

| change | rows/s | p50 ms | p99 ms |
|---|---|---|---|
| none, three times | 21,098; 25,011; 25,305 | 302; 110; 117 | 492; 190; 225 |
| jobs every 100 ms | 19,944 | 145 | 271 |
| jobs every 1 ms | not done in 110 s | | |
| push | 21,381 | 234 | 425 |
| push, and jobs every 1 ms | 25,861 | 763 | 1,093 |
| `route.on.extract`, without the routing job | 18,413 | 50 | 89 |
| the default loader | 5,569 | 102 | 236 |
| batches of 1,000 | not done in 110 s | | |
| batches of 50,000 | 22,957 | 99 | 176 |
| `max_data_to_route=10000` | 17,455 | 125 | 206 |
| compression | 24,750 | 136 | 259 |
| no staging files | does not start while the initial load's extract job is on | | |
| staging in memory | 24,615 | 75 | 130 |
| `reWriteBatchedInserts` | 26,809 | 104 | 200 |
| logging only warnings | 25,197 | 98 | 172 |
| `routing.query.channels.first=false` | 24,943 | 68 | 109 |
| `enable_seqscan=off` in PostgreSQL | 25,730 | 48 | 98 |
| JDK 25 | 25,600 | 93 | 162 |

The default loader gives about the 5,000 rows a second that the goal was set against. The bulk loader alone is worth four times that.

The last six changes together were the start of a second round. R is routing on extract, F no staging files, O jobs every
1 ms, P push, and B batches of 2,000.

| peers | changes | rows/s | p50 ms | p99 ms |
|---|---|---|---|---|
| 2 | none | 27,978 | 40 | 64 |
| | F | 28,611 | 33 | 54 |
| | O | 31,466 | 35 | 64 |
| | F O | 33,055 | 23 | 45 |
| | F B | 35,865 | 29 | 54 |
| | R | 20,224 | 48 | 89 |
| | R F | 21,763 | 36 | 65 |
| | R O | 21,139 | 42 | 74 |
| | R P | 20,788 | 40 | 73 |
| | R F O | 23,256 | 33 | 60 |
| | R F O P | 24,042 | 32 | 60 |
| | R B | stopped | | |
| 7 | none | 9,924 | 254 | 336 |
| | F | 12,957 | 240 | 295 |
| | R | 7,071 | 346 | 429 |
| | R F O | 8,317 | 323 | 411 |
| | R F P | 8,563 | 297 | 414 |
| | R F B | stopped | | |

Both stops were the set-up's fault: Jetty refused an acknowledgement of many batches as a form with over 1,000 fields.
The limit is now raised. The two unfinished runs of the first round kept no logs, and may have had the same cause.

F, O and B were chosen, and the idle push job turned off. Two more runs on seven peers, with 300,000 rows, found nothing better in both
figures: jobs every 10 ms gave 15,280 rows a second and a p99 of 285 ms (32 cores), and batches of 500 gave 12,144 and 222 ms.

## Logical replication

The start: binary, parallel streaming, synchronous commit, 64 MB for decoding.

| transaction | change | laptop's edit s | campus's p50 ms | p99 ms |
|---|---|---|---|---|
| 1,000 | none | 16.8 | 530 | 852 |
| | no streaming | 18.1 | 927 | 1,418 |
| | no streaming, text | 17.2 | 1,070 | 1,700 |
| | asynchronous commit, which is less durable | 12.6 | 807 | 1,114 |
| | 64 kB for decoding (chosen) | 12.0 | 261 | 417 |
| | 256 MB of log buffers, 4 GB of shared ones | 12.2 | 839 | 1,066 |
| 100,000 | none | 13.2 | 439 | 1,083 |
| | 1 MB for decoding | 22.2 | 114 | 295 |
| | 4 MB | 18.9 | 165 | 463 |
| | 1 GB (chosen) | 10.3 | 311 | 756 |
| 2,000,000 | none | 26.6 | 1,111 | 3,574 |
| | no streaming | 28.7 | 27 | 11,092 |

With 100,000 no setting is best for both kinds of edit, and the laptop's decided. The last line is like the smoke run: one
huge transaction that is not streamed. It is PostgreSQL's worst case, and one that Crosswalk refuses.

## Crosswalk

| peers | JVM options | rows/s | p50 ms | p99 ms |
|---|---|---|---|---|
| 2 | the defaults | 24,510 | 20 | 41 |
| | `cacheMiB=1024` | 24,646 | 19 | 33 |
| | `memtableMiB=128` | 24,780 | 20 | 34 |
| | `framePatienceMs=0` | 24,571 | 8 | 24 |
| | `-Xms2g` | 33,638 | 20 | 43 |
| | `-Xms2g`, G1 | 33,132 | 20 | 36 |
| | `-Xms2g`, the parallel collector | 35,660 | 20 | 33 |
| | that, the cache and no patience (chosen) | 36,369 | 8 | 23 |
| 7 | the defaults | 6,908 | 127 | 169 |
| | `-Xms2g`, the parallel collector, no patience | 13,782 | 45 | 81 |

| transaction | JVM options | entering s | laptop's edit s | campus's p50 | p99 |
|---|---|---|---|---|---|
| 1,000 | the defaults | 87 | 139 | 97 ms | 384 ms |
| | chosen | 61 | 89 | 59 ms | 273 ms |
| 100,000 | the defaults | 124 | 211 | 91 s | 190 s |
| | chosen, with a 4 GiB heap | 75 | 142 | 32 s | 79 s |

With its defaults, Crosswalk moves fewer rows than the tuned SymmetricDS.

At `6e9e6e3`, two of three runs with transactions of 100,000 were void. `PeerClient` closed an answer before reading its end,
and with it a connection that another request had taken over. The third gave 121 s for the laptop, and a p50 of 30 s and a
p99 of 67 s for the campus; PostgreSQL's p99 was 0.7 to 2.4 s. The manual's runs came after that fix and after `e5a19c4`, which lets messages overtake a large transaction.

## Where Crosswalk's time goes

Flight Recorder sampled a flood through seven peers at `10daf86`, all on two cores. These are shares of the engine thread's Java samples, by the
innermost package. Native calls add a quarter to a third as many again.

| | origin | the five between | last |
|---|---|---|---|
| samples | 1,167 | 999 to 1,156 | 890 |
| `exchange` | 42% | 45 to 47% | 40% |
| `store`, with its encoder | 17% | 20 to 24% | 26% |
| `admission` | 14% | 12 to 15% | 20% |
| `completion` | 6% | 9 to 12% | 9% |
| with all that they call: `Rows.save` | 11% | 20 to 24% | 29% |
| `Exchange.run` | 21% | 20 to 23% | 16% |
| `Admission.admit` | 18% | 19 to 23% | 28% |

**A wrong guess.** No peer of the seven works more than the origin, which can do 41,000 rows a second, so the long chain
seems to wait for something. The suspect was the 2,000 deliveries that an origin may have unsealed. A build with 20,000
gave 14,414 rows a second and a p99 of 152 ms, in one run on 16 cores: no gain. The 256 KiB that a link may have untaken has not been tried.

**Large transactions.** Status was sampled during a backlog of five of 100,000, at `6e9e6e3`. The laptop did not wait for the
slow campus, and had launched all five within seconds. The campus's queue for the registry grew to 2,738 messages. From the time that it passed about 550,
the registry showed none of the campus's edits for over 40 s, and listed them as waiting for word from the campus. That fits
`Completion.mayHearSeals`, which tells a leaf of no seal while its outbox is behind. The rule is unchanged at `10daf86`.

## The third core on an overloaded machine

These are of 2820f64b, on six shared cores at a load average of 70 to 150. They had Crosswalk at 0.6 and 0.8 times SymmetricDS's rows, where [a quiet machine](../docs/rivals.md) has a later commit at 1.0 and 2.2.
The machine and the commit both differ, so that is no measure of a gain.

| peers | | Crosswalk | SymmetricDS | ratio |
|---|---|---|---|---|
| 2 | rows a second | 13,213 (7,304 to 17,555) | 21,203 (15,746 to 28,377) | 0.6 |
| | shown, p99 | 216 ms (67 to 247) | 477 ms (122 to 679) | 0.5 |
| | shown, p50 | 122 ms (34 to 123) | 53 ms (49 to 201) | 2.3 |
| | acknowledged, p99 | 173 ms (60 to 192) | 48 ms (28 to 105) | 3.6 |
| 7 | rows a second | 4,052 | 4,894 | 0.8 |
| | shown, p99 | 2.5 s | 4.3 s | 0.6 |
| | shown, p50 | 1.6 s | 2.4 s | 0.7 |
| | acknowledged, p99 | 291 ms | 46 ms | 6.4 |

With two peers, the two systems' ranges overlap in every line.

| | Crosswalk | PostgreSQL | ratio |
|---|---|---|---|
| the laptop's edit | 42 s (33 to 61) | 4.1 s (3.7 to 4.3) | 10 |
| the campus's, p99 | 761 ms (615 to 6,222) | 721 ms (512 to 778) | 1.1 |
| the campus's, slowest | 943 ms (668 to 6,242) | 727 ms (616 to 786) | 1.3 |
| entering the backlog | 27 s (27 to 55) | 2.1 s (2.0 to 2.4) | 13 |
