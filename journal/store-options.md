# RocksDB's options

**Problem.** The engine's cost for each derived row is mostly point reads, about half of them misses, and short scans. A
hundred stores share one machine, so each may use only tens of megabytes.

**Measured** on one store with 2 million keys of 17 bytes and values of 200 bytes (214 MB on disk), a 32 MiB cache and one
thread. Each range is three rounds of one run, in microseconds a call. The machine, a 32-core AMD EPYC, was shared and noisy:
for the first column, other runs gave misses of up to 7 µs.

| | partitioned indexes and filters, in the cache | whole ones, outside it | the same, with mmap reads | the same, recycling logs and converting tombstones |
|---|---|---|---|---|
| get that misses | 3.6 to 3.8 | 2.8 to 3.0 | 2.7 to 3.2 | 2.3 to 2.5 |
| get of one of 200 hot keys | 10.5 to 10.9 | 2.7 to 4.3 | 6.5 to 7.0 | 2.3 to 2.7 |
| get of a random key | 16 to 17 | 13 to 16 | 16 to 17 | 11 to 14 |
| empty scan among random keys | 29 to 30 | 36 to 41 | 39 to 45 | 23 to 26 |
| first key of a queue, from its start, after 2,000 to 3,000 deletes | 345 | 584 | 618 | 288 |
| the same, from a remembered position | 6 | 11 | 11 | 10 |
| a write of 2 kB and a sync | 365 to 506 | 406 to 439 | 377 to 436 | 172 to 401 |

**Choice.** Whole indexes and filters, outside the cache. The first guess was to partition them, so that memory would not grow
with the data at all. But they take only about two bytes a key (reckoned from 10 filter bits and one index entry a block), and
hot reads were three times as slow.

**What did not help.**

- `keyMayExist` before `get` saved under 0.5 µs on a miss, and would double the work of a hit.
- Memory-mapped reads were no faster.
- RocksDB's conversion of tombstone runs into ranges left the cost of a queue growing with its deletes. A queue has to be read from a remembered position.
- Recycled logs may halve a sync, but one run is too little to tell, and each store would keep its spare logs on disk. They are off.
- Reusing an iterator saves only 1 to 2 µs of a scan, though that is most of the cost when its key space is empty (0.7 µs with reuse).
  A scan in a populated key space costs about ten missing gets, because filters do not serve ranges.

**A torn log.** RocksDB's point-in-time recovery stops at the first bad record, and so treats damage to acknowledged writes as a
torn tail. Its stricter mode refuses a tail with a hole in it, which a power cut may rightly leave. So the store keeps the first mode,
and notes the last synced sequence number in a file of its own. A log that replays to less than that is damaged.

Since then the filters also serve some scans, and the sizes follow the open store: see [a hub's slack](a-hubs-slack.md).
