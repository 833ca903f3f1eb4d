# A hub's slack

**Problem.** On a core of its own the largest campus's thread was idle for 13% of the peak, and should be for 50%. A third of it was RocksDB's reads, a sixth of a core went to its collector, and it waited for each of its syncs.
A laptop's backlog went through it at 1,200 to 1,500 edits a second, where 2,220 are needed. And a derived row should take 700 µs, not 1,250.

**Outcome.** The busiest of twelve peers has an eighth less on its thread, and is idle for 38% of the time and not 25%. A row takes 4 to 6% less. **None of the aims is shown to be met.**
At 6be6a564, which also has that day's changes of the core, one run of 300 peers with 3 million rows on 32 quiet cores left the largest campus idle for 42% at 5,000 edits a second, and a row took 1,292 µs. 7,500 edits a second were valid.
10,000 were void: that campus acknowledged late although it was idle for 32%, which is not traced. Our guess is its window of 8,000 unanswered changes (`Submissions.hasRoom`).

## Method

All figures are from eight AMD EPYC cores that other work kept full, so times drift by a third from minute to minute. Only what ran at the same moment is compared.

- *Pairs.* Two copies of one network ran side by side: 12 peers, 1.5 million rows, seed 7711, the first compiler alone. The host's changed classes were laid over the jar of fe4aa5a3, so the core is the same. Every row was checked after each run, and none differed.
- *Replays.* The gets, scans and batches of one real peer in 52 s were recorded, and played against a copy of its store. That store was made 25 times its cache, by a small cache or by adding scattered copies of its keys up to 950 MB.

| pairs | fe4aa5a3 | with all that is kept below |
|---|---|---|
| 1,000 edits a second: µs a row | 1,050, 957, 1,007 | 991, 915, 970 |
| the busiest thread: on a core | 44, 42, 44% | 39, 37, 38% |
| idle | 24, 27, 24% | 32, 42, 40% |
| shown from when due, p50; p99, s | 0.64, 0.48, 0.52; 1.5, 1.0, 1.0 | 0.55, 0.43, 0.44; 1.4, 1.3, 1.2 |
| a backlog of 40,000 edits, s | 31.5, 30.2, 31.3 | 26.8 (without huge pages), 30.2, 28.4 |
| memory of the twelve, GiB | 2.3 to 2.6 | 3.7 to 3.8 |

The backlog was not held up by its campus there, whose thread was idle for 21 to 32% of the time. Its pace follows the answers from the whole route, and those queued for cores.

## Scans

A seek reads a block of each level, at 3 to 6 µs each, and mostly finds nothing there. The filters now also hold the first nine bytes of each key: a kind of record and a hash.
[An earlier trial](third-cost-of-a-row.md) gained 1.8% on a small store, and left it to RocksDB to tell from the bounds whether a filter applies.
Now `Cursors` decides, by one rule: all keys of the range have the same nine bytes. Other scans use a cursor that ignores the filters. `RocksStoreTest` compares ranges on both sides of that edge with a sorted map, and fails if the rule is loosened.

| replay, seconds in scans | before | after |
|---|---|---|
| a campus whose students have placeholders for ids, small cache | 2.54, 2.61, 2.53 | 1.56, 1.58, 1.54 |
| the same at 950 MB, with compactions under way | 7.2, 5.1 | 2.8, 1.8 |
| a campus with numbers like `S100017096`, small cache | 1.44, 1.50, 1.24 | 1.23, 1.25, 1.18 |

Gets and writes took the same. Files of an earlier release lack the filter until they are compacted, and are read as before.

| also tried, in replays | |
|---|---|
| Fourteen bytes, for such student numbers | No better there than nine, and the readers' scans lose their filter |
| A prefix that ends with the key's first value | Not built. RocksDB would have to call Java for each key that it inserts or compacts |
| A cache that holds the whole store | A sixth to a fifth off the reads. **We had expected far more:** most of a read is searching indexes and blocks, and not fetching them |
| Restart points every 4 keys, blocks of 2 KiB, an index with first keys, a hash index in blocks, fewer files in level 0, no counters | Each within the noise of about 5% |
| Mapped files, and no compression above the last level | A tenth to a fifth off the gets, little off the scans, and a fifth more work in the background |
| A cache of recent records in Java | Not built. By the recording, one of 300 turns would serve a third of the gets, but the cheap ones, and a twentieth of the scans. That is about 1% of the thread |

## Sizes

The cache and the memtables now follow the open store. RocksDB's Java interface cannot resize a cache, so `BlockCache` calls its C interface. Opening the store again was the other way, and would have stopped a busy peer for its flush.

A size of the heap given at the start cannot know who will be busy. But the serial collector sizes the young heap by the old one, and that by two options which can be set while it runs. So a peer that uses some part of the machine's cores asks for a twelfth of that part of its memory, up to 256 MiB (`YoungHeap`).
With the old heap's garbage all peers together then take at most about a quarter of the machine for it. The twelve above saw 16 GiB for each core, so each busy one took much. In a crowd only the largest tenth can grow, as before.
With a backlog the collectors took 6 or 7 s and not 11, in each of three pairs. **The memory of a hundred peers after a load was not measured again.**

| also tried, in pairs | |
|---|---|
| A young heap of 48 MiB from the start, outside a crowd | 1,449 µs a row against 1,457. Not taken |
| Huge pages outside a crowd | 1,404 against 1,469, and 1,280 against 1,332, for 6 MiB a peer. Taken |

## Syncs beside the next turn

The plan was for a turn to read through a list of unwritten batches. That turned out not to be needed for the log: RocksDB may be ahead of it, as its flushes always could be.

- `QueuedLog` keeps batches until a sync, whose thread compresses and writes them. After one failure no later sync succeeds.
- `Releases` syncs a busy peer's turns on a second thread, and lets each out in its order, after a sync that began after its end. Sixteen may wait.
- A synced turn would wait for the end of the next, since that has the event loop's thread. So the second thread stands in for the loop, and sends the frames itself.
- `LastBatch` leaves RocksDB's inserts to the sync too. A get looks into that one batch, and a scan that meets one of its keys has it inserted first, so nothing is merged.

| pairs | in the turn | beside it |
|---|---|---|
| log and sync, a quick disk: µs a row | 946; with a backlog 411 | 966; 421 |
| the same with 5 ms added to each sync: the two largest are idle | 22%, 16% | 56%, 54% |
| µs a row | 1,031 | 1,132 |
| inserts: the engines' threads, s | 54 | 52 |
| µs a row | 994 | 1,002 |

**So it frees a thread and costs processor time.** In the slow pair any peer handed its syncs over that ran or synced for three tenths of its time, and so took more turns. A full machine has slow syncs, and would have fed itself. So a peer must now also use 0.15 of a core; that rule was not timed.
A first rule, by the thread's running time alone, missed just the peers that waited for the disk.

Two runs of `week --audit --mishaps` found nothing: one with the usual rule, and one with every sync handed over and slowed. `DisksTest`'s power cuts and full disk passed with every sync handed over. The last two were before `LastBatch`. `DriverTest` has syncs that fail and hang.

One mistake was found by reading: a driver that had stopped counted as waiting for a sync, so a peer could have called itself stuck during a long change of definition. `DriverTest` has that too.

## The host's cost of a turn

Shares of the engines' threads at 250 edits a second, where each peer has about the load of one among 300:

| | share | of that, the kernel |
|---|---|---|
| the engine, with RocksDB's reads | 55% | |
| writing and syncing the log | 9.4% | 6.4% |
| reading links and clients | 10.5% | 0.5% |
| writing links | 5.2% | 1.5% |
| RocksDB's inserts | 4.3% | |
| waiting for sockets | 4.1% | 2.1% |
| the stream of changes | 4.0% | 1.0% |
| publishing steps; watching for long turns; the tick | 3.1% | 0.3% |

It is as flat as the core. Netty with `sun.misc.Unsafe` allowed, and with its older allocator, took a twentieth off the sockets' part, or about 1%, and is not taken. Checking that the log is still in its place, and the hint, are 1.4%, and stay for safety.

| fewer turns, in pairs | µs a row | p50; p99, s | |
|---|---|---|---|
| a tick of 15 or 20 ms for a busy peer that has a core, against none | 950 against 964; 1,127 against 1,157 | about the same | 2 to 7% off its thread. Not taken |
| a least tick of 50 ms, against a free one of about 28 | 966 against 1,082 | 0.40; 0.63 against 0.27; 0.47 | On the branch `wip/least-tick`, for crowds |
| of 100 ms | 953 against 1,143 | 0.68; 1.22 against 0.28; 0.58 | |

The free tick follows the queue for a core, so a crowd spends each gain on more turns. A least tick would keep the gains, and delay each wave of many rounds where cores are to spare.

## What stands in the way

| aim | |
|---|---|
| 700 µs a row | The same peers take about 450 µs in a backlog, 950 at 1,000 edits a second and 1,450 at 300. The difference is turns, whose code runs cold, and no part of a turn that can go is over 1% |
| Idle for half of the peak; 2,220 edits of a backlog; 10,000 edits a second | In a backlog 89% of the campus's thread is now the engine, of which RocksDB's reads are 17 points. Speakers are most of the rest |

**Speakers were not run in parallel here.** A speaker's reads change what it reads: rows are folded and marked when they are first asked for, and the plan, the ciphers and the filter of bound values have caches without locks.
Each worker needs its own copy of all those, and one that is missed is a race that gives a wrong table.
