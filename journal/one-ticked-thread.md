# One ticked thread, with a log of its own

**Problem.** A frame woke three threads in turn: the sockets', the engine's and the one that synced. A peer woke up seven or eight times for each
turn, and a turn carried about one frame. The threads of the sockets and the syncs took a quarter of all processor time. A prototype without joins
had fallen from 634 to 211 µs a row with one thread, a 50 ms tick and its own log, so the second core is to run on such a host.

## All of it together

Grading week with the first core: 100 peers on 8 cores of a quiet AMD EPYC, 100,000 rows, and 250 edits/s for 30 s. Medians and ranges of three runs each, taken in turn. Every final row was right, and no link went silent.

| | before (658f626) | after (e9c7d5e) |
|---|---|---|
| processor time for each derived row | 5,049 µs (4,763 to 5,149) | 3,938 µs (3,872 to 4,432) |
| the same in the load | 2,944 µs (2,849 to 3,039) | 2,859 µs (2,757 to 2,935) |
| turns | 48,583 | 38,698 |
| syncs | 23,677 | 20,632 |
| wake-ups of all threads | 349,762 | 169,783 |
| acknowledged, p99 | 435 ms (384 to 493) | 441 ms (364 to 558) |
| shown everywhere, p99 | 931 ms (694 to 1,071) | 1,072 ms (996 to 1,305) |
| memory of all | 8.04 GiB | 9.30 GiB |

The guess was that the thread and the tick would bring most of the gain. The runs below say that it came from the compiler's thresholds, as did most of the added memory.
The first core fills the machine at about 15 turns a second for each peer, before a tick has much to gather, so what the tick is worth must be measured again with the second.

The aim of acknowledging within 250 ms at p99 is missed, before as after. Most edits come in sheets, which take the first core long. A status request, which waits for
the tick, a turn and a sync but brings no work, took 13 ms at p50 and 183 ms at p99 under that load (650 requests in one run on a busy machine; 14 and 138 ms before).

## Each change by itself

Grading week with the first core: 40 peers on 4 cores, 40,000 rows, 10 s to warm up and 30 s measured. Every final row was right. These are single runs on a
shared 32-core AMD EPYC with a load average of 16 to 40. Counts repeat well; processor times differ by 15% between like runs, and latencies by a factor of two.

| at 100 edits/s | turns | syncs | wake-ups | CPU-seconds | of those, the threads of a turn | acknowledged, p50 | shown everywhere, p50 |
|---|---|---|---|---|---|---|---|
| three threads, frames wait 4 ms | 18,880 | 9,046 | 141,910 | 66 | 49 | 108 ms | 496 ms |
| one thread | 20,561 | 9,507 | 92,116 | 65 | 44 | 98 ms | 413 ms |
| and the tick | 15,360 | 8,078 | 87,630 | 65 | 44 | 111 ms | 645 ms |
| and its own log (while being profiled) | 15,453 | 8,210 | 88,513 | 76 | 49 | 108 ms | 606 ms |

| at 200 edits/s, nearly saturated | turns | syncs | wake-ups | CPU-seconds | of those, the threads of a turn | acknowledged, p50 | shown everywhere, p50 |
|---|---|---|---|---|---|---|---|
| three threads | 22,634 | 13,274 | 187,656 | 110 | 78 | 222 ms | 867 ms |
| one thread and its own log | 23,763 | 13,563 | 102,628 | 109 | 75 | 277 ms | 1,050 ms |
| and the tick | 16,833 | 11,287 | 112,051 | 107 | 69 | 241 ms | 1,047 ms |

The store alone, with five puts a row and a sync after each batch. Processor microseconds a batch, the median of three runs:

| rows in a batch | write, with RocksDB's log | with its own | sync, with RocksDB's log | with its own | the sync's wall time |
|---|---|---|---|---|---|
| 1 | 41 | 31 | 126 | 79 | 383 and 246 |
| 10 | 125 | 103 | 180 | 82 | 539 and 266 |
| 200 | 1,495 | 1,359 | 233 | 166 | 805 and 600 |

Of the one thread's samples at 100 edits/s, 24% were in the interpreter, 9% in the JVM's runtime, 9% in the kernel, 6% in Netty's compiled code,
4% in RocksDB and 1% in TLS. Beside it the two compilers took 30% of all processor time, and the SQLite copy 1%.

## The tick

The engine runs on Netty's loop. After a turn that took frames, the loop parks until the tick is over, and then polls. It does not rest
if the engine has more to do, or after a turn for clients alone: a client that waits for each answer would get 20 commits a second, and nothing would gather.

Its length follows the time that the thread has queued for a core, as Linux reports it: none below a tenth of its running time, and 50 ms from four tenths.
The runs above had 1.5 to 5 times. Two other measures were weighed and not built. Counting the definition's peers on this host misses containers, and counts peers that are not running.
The lateness of a timer also shows the collector's pauses.

At first nothing could end a rest. A backup waits for each piece to be sent, and would have gone at one piece a tick. Tasks of other threads now run during a rest, though no turn does.

## A long turn

A loop that is in a turn sends no pings and answers no query, and its neighbours hang up after five seconds. Sending pings from inside the store's calls would miss a
slow sync, and moving large turns to another thread needs to know beforehand which are large. So a second thread looks four times a second, and runs the loop for as long as a turn that has taken
100 ms goes on. An ordinary turn pays for that with a semaphore that nobody contends.

## The log

- RocksDB promises a prefix of unlogged batches after a crash only with `atomic_flush`, so that is on.
- Each batch puts its own number under the empty key. Replaying the whole log blindly would be wrong: a flush may be ahead of the log's durable end, and older values would be laid over newer ones.
  A read of that key that skips the memtables tells which segments can go.
- A batch is logged in RocksDB's own layout, and reaches it in one native call. That gained little: nearly all of a put's 1.4 µs is left.
- A segment is filled with zeros 256 KiB ahead, so most syncs change no metadata. Segments are not reused, so no old record can pass for a new one.
- Each record names the last number that was synced, and the unsynced mark of [store-options.md](store-options.md) stays for the tail. If a power cut takes the mark and the very last synced
  batch is damaged too, that still passes for a torn tail.
- RocksDB's tracking of its logs had noticed a manifest that lost its end. The numbers now do that: the flushed one falls back, and the log no longer reaches it.

**Left as they were.** A `get` that misses takes 1.0 µs and a hit in the cache 3.1 µs. A reused array, direct buffers, `keyMayExist` and `multiGet` were no better by more than 0.3 µs. The SQLite copy already
applies steps only when a query waits, 4,096 rows have gathered or ten seconds have passed.

## The compilers

A peer that sees 15 rows a second takes minutes to call a method 200 times. With 40 peers on 4 cores, all under the first compiler alone, side by side:

| CPU-seconds | start | load | 40 s at 120 edits/s | memory of all |
|---|---|---|---|---|
| the usual thresholds | 90 | 67 | 93 | 3.04 GiB |
| compiled after 30 calls | 105 | 60 | 75 | 3.31 GiB |

`up` now gives the lower thresholds to the peers that have no optimising compiler. The gain is one of warming up, and a long run will show less. Two earlier pairs agreed, but are void: their peers had different
options and one folder for the class cache, so one side lost its cache.

The optimising compiler of the four hubs took a sixth to a fifth of all processor time in these runs, and did not win it back in them. It stays until a run of ten minutes with the second core decides.
