# Cold crowds, and who goes first

## The problem
At 9e88edc58, 300 peers with 50 million rows were void at 5,000 edits/s: acknowledged with a p99 of 27 s, and shown 9.2 s later. Four causes were seen in the threads' times, sampled every five seconds. One was [the disk](syncs-of-a-crowd.md).

1. **The first compiler took seven cores** in the first ten seconds, although the peers had just loaded for twelve minutes. A load uses other code, and the JVM had thrown away what rested.
2. **The largest peer ran 0.30 of the time and queued 0.4.** Each peer has a session of its own, and Linux gives each session the same share. A sheet waits for the last one about the same student, so slow answers there pile up in the client.
3. **A commit waited for all other work of its turn**, and for its own speakers, which take twice as long as its checks.

TLS, tokens and the number of connections were suspected, and do not show in the profiles.

## Trials
100 peers and the driver on 11 cores, 3 million rows and more, 1,700 edits/s, and a query each second at each peer. Other work filled the machine's other cores, and like runs differ by a fifth. Each line is one run of 20 to 40 s.

| | state | acknowledged p50 / p99, ms | shown p99, s | slowest, s |
|---|---|---|---|---|
| before | just loaded | 163 / 10,994 | 4.0 | 14.2 |
| | warm | 131 / 1,075 | 2.4 | 4.4 |
| before, but in one session and with the first five groups below | restarted | 4,907 / 25,477 | 30.9 | 38.0 |
| compiled at the start, and the direct log | restarted | 572 / 4,493 | 14.8 | 18.7 |
| | warm | 128 / 808 | 3.8 | 5.6 |
| and the driver with the first compiler alone | warm | 164 / 773 | 2.9 | 4.6 |
| and clients first, hubs optimised, and the core's smaller cache | just loaded | 54 / 843 | 1.8 | 3.3 |
| | warm | 48 / 162 | 1.4 | 1.8 |
| and no inode at a sync, and shares by the time of turns | restarted | 72 / 1,378 | 3.3 | 4.7 |
| | 3,400/s | 354 / 15,254 | 10.2 | 22.3 |
| shares by processor time instead | restarted | 78 / 1,284 | 4.1 | 5.8 |
| | 3,400/s, three runs | 255-282 / 2,259-7,037 | | 12.8, 16.0, 19.3 |
| | warm | 42 / 185 | 1.2 | 1.8 |
| all of it, with 6 to 7.5 million rows | killed at rest, and started in 72 s | 58 / 879 | 4.2 | 5.2 |
| | warm | 45 / 235 | 1.5 | 2.0 |
| | 3,400/s; it drained | 551 / 17,465 | 24.1 | 34.8 |
| | frozen for 15 s; it caught up in some 15 more | 606 / 17,236 | 22.8 | 26.8 |

After all those runs on one network, 7,529,723 rows had 0 differences, and the peers had 20.7 GiB. **Twice the load is still void here.**
Several lines have more than one change, so **what each of those gains by itself is not known**. A commit's own mean time fell from 38 to 11 ms with clients first.
In these runs a transaction of 16 changes was answered before its speakers ran. That queues it a turn later, and `BacklogTest` found an origin with sheets of 20 to be 12,580 rows behind, where 12,500 are allowed.
So few changes gain some 6 ms, about what the further turn takes. The limit is now 40, which has not been measured.

**Compiling at the start.** The class cache of JDK 25 records what was compiled in the rehearsal, but compiles it ahead only with the experimental `AOTCompileEagerly`, and only once every class that a method needs is initialised.
So the rehearsal lists its classes, and a peer initialises them. Under the first load the compilers then took 0.4 cores of 11, and not 4.4. All at once that cost 3.9 s of compiling at a start, because the JVM searches its whole queue for each method; fifty classes at a time it costs 2.5, against 1.6 before.
**So starting has become slower:** 60 s for the hundred, against 44. Parsing the definition once and not three times is in that figure. A rehearsal under the first level alone would have kept hubs from ever being optimised, by the JVM's source.

**Shares.** A fixed niceness by the number of neighbours missed busy peers: the fourth largest has 8 neighbours, and the twelfth 11. The time of turns failed in overload, where all turns are long by the clock.
A session may move its own niceness between 0 and 19, so each peer now sets it from its use of the processor. Where Linux does not group by session, only the fixed niceness counts.

| option, on 18 peers of one run | engine's thread, µs a changed row | collector | compiler |
|---|---|---|---|
| control | 862 | 135 | 55 |
| huge pages, for `malloc` too (a tenth more rows a turn) | 755 | 133 | 51 |
| the first compiler inlines 80 bytes | 825 | 130 | 170 |
| young heap of 8 MiB, no ageing, memtable of 4 MiB | 883 | 101 | 57 |
| huge pages, young heap of 40 MiB, no ageing | 830 | 152 | 59 |
| in another run: young heap of 24 MiB, 1,500 cached rows | 864 | 125 | |
| the same with 500 | 872 | 55 | |

Huge pages and the 24 MiB were taken. The scheduler's slice was not: at 3,400/s, slices of 0.7, 2.8 and 15 ms gave 915, 830 and 791 µs a derived row, but at 1,700/s the long one took the acknowledgement's p99 from 185 to 260 ms, and `SCHED_BATCH` to 281.

## On a quiet machine
300 peers on 32 cores, a million rows, and 5,000 edits/s for 40 s straight after the load; three runs each, in turn.

| | before | 08c6b91c |
|---|---|---|
| slowest, from when due | 21 to 30 s, void | 3.0 to 3.2 s |
| acknowledged, p50 and p99 | | 41 to 47 ms, and **490 to 817 ms** |
| shown, p99 | | 1.41 to 1.46 s |
| all answer after | | 92 to 113 s |

The peers used 24.5 cores and 49 GiB.

## The roofline
Three rates at full size, before these changes, fit **1.7 ms a turn and 0.56 ms a changed row** on the engines' threads. An edit changes 4.5 rows. The same threads take 0.10 ms a row in a load, where a turn has sixty.

| | cores for rows | for 3,000 turns a second | collector, SQLite, RocksDB, driver |
|---|---|---|---|
| 5,000 edits/s | 12.5 | 5 | 5 |
| 10,000 | 25 | 5 | 7 |
| 20,000 | 50 | 5 | over 10 |

So 10,000 edits/s is at the edge of 32 cores, and 20,000 needs a row at under half its price. The profile is flat: at a middling peer the core is 54%, of which RocksDB is a quarter; reading sockets 6%, syncs 5%, the stream of changes 3%, sending 2%, and a query each second with its round of SQLite 5%.
What stands between is that 300 processes each run their own unoptimised code from cold caches. The optimising compiler costs a peer some 20 s, which is three minutes of the whole machine.

The tick was left alone, and answers and seals still wait for it. Turns already grow until the cores are full, so letting more through buys latency with what is scarcest.
