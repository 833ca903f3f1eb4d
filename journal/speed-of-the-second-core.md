# The speed of the second core

**Problem.** The second core was to cost about 30 µs a derived row in one warm JVM, and a quarter of the first core's processor time on 100 peers and 8 cores, with the slowest of 1,667 edits a second within 10 s.
It had never been profiled.

**In short: all three are missed.** A row costs 240 to 550 µs in a warm JVM. On processes it cost 60% of the first core's in the one run of three that kept up, and more than the first core's in the two that did not.
[Performance](../docs/performance.md) has those runs. Commit 8910e27 is the second baseline.

All other figures here are single runs on a shared 32-core AMD EPYC with a load average of 40 to 140. Counts repeat exactly. Times compare only between runs that were made at the same moment.

## In one JVM

A throw-away harness gave the week's engines a turn every 50 ms of virtual time, counted their reads and writes, and took the thread's processor time inside turns. It has no sockets, syncs or SQLite.
With 24 peers, 60,000 rows, 400 edits a second and RocksDB in memory, for each derived row, over each 10 s after the first:

| | the week | without the 3% of students who go round a ring (for diagnosis only) |
|---|---|---|
| processor time | 500 to 555 µs | 240 to 335 µs |
| allocated | 135 to 166 kB | 59 to 78 kB |
| sent | 1,230 to 1,600 bytes | 550 to 760 bytes |

A derived row also takes 9 derivations sent, 4.5 row records written, 2.4 read, 3 scans and 2 counters. The design wanted a row written once. It is written when it arrives, when it shows, and for each echo.

**Rings are nearly half of it.** The corrections run backwards round a ring before the grade has come forwards. Each registry makes the exam with stopgaps and sends those on, until the real values come and end them all.
One such exam had 158 derivations and 70 ends, with witnesses of 60 tokens and more. That was left as it is: a cure has to keep stopgaps back until the rest of the wave is in, which changes the protocol.

## What was changed

| | why | effect |
|---|---|---|
| An equal copy stops no fact that has passed | With surrogate ids on a ring, the better copy is an echo that rests on the fact. The verdict flapped, and firings multiplied the pieces | loading 50,000 rows on 48 peers had reached single turns of 6 s, and now takes 10 s in all |
| The network's spills are found once | Each peer analysed all mappings again for every other peer | a tenth of a run with 48 peers had gone on that |
| Long witnesses are sorted, searched by halves and encoded against the last; values compare without method handles; fewer lambdas in the store | each was 1 to 3% of a profile | with a change of the tokens' encoding made meanwhile: 168 to 121 kB allocated, 8.8 to 5.7 kB of rows written. Sorting alone gained nothing (2,409 and 2,468 µs) |
| No optimising compiler above four peers a core | it does not pay in a short run | 2,167 to 1,511 µs, with 3 of 24 peers having had it |
| A longer tick | turns cost more when the caches are cold | 1,511 to 1,259 µs with 120 ms in place of 50, but p50 rose from 0.8 to 1.7 s. It is now 100 ms at most |

The last two were measured with 24 processes for 30 s. Neither was tried for ten minutes or at full size, where the largest campus may miss its compiler.

**No gain.** Huge pages with a larger young heap gave 2,343 against 2,468 µs, for 14 MiB a peer. With more inlining by the first compiler too it was 1,542 against 1,511. Neither was kept.

## What is left

The profile of processes is flat: joins and firing 14%, the first compiler 10%, showing 9%, the collector 6%, own commits 6%, RocksDB's writes 5%, sockets 7%, syncs 3%. No tuning of one part gives a factor of four.

- **Work grows with the lag.** The same workload cost 0.98, 2.14 and 6.01 ms a row in three runs. The harness shows a like growth with no fault and no shortage of cores, if 100 peers at 1,667 edits a second take a
  turn only every 700 ms. After 30 s each row that showed cost 27 writes to the board, against 0.1 to 0.3 with 24 peers and quick turns. A fifth of the time went on `Board.add`, which compares a new reliance with all of its transaction's,
  and a third on firing. So slow seals seem to breed reliances, which slow the seals further. That this is what happened on processes is not proved, and it is not mended.
- When a gathered row's derivation ends and nothing replaces it, as with a stopgap from a ring, `Picker.replace` reads every child. That was 1 to 5% here, and by reading grows with the size of a course.
- We had guessed that the store and the syncs would lead. Together they are about a sixth.

## 30 peers, before and after the fixes

`bin/crosswalk-lab week --dir /tmp/week --peers 30 --rows 100000 --seed 11 --rate 300 --seconds 40`, three times at each commit in turn, on an otherwise idle virtual machine with 32 AMD EPYC cores.
No run had a late delivery, or a difference in its 143,826 rows.

| | d496f29 | a739749f |
|---|---|---|
| last registry shows an edit, p99 | 1.68, 1.46, 1.57 s | 1.80, 1.68, 2.04 s |
| acknowledged, p99 | 247, 245, 197 ms | 309, 359, 291 ms |
| processor time for each derived row | 7.2, 7.4, 7.6 ms | 8.8, 8.8, 8.3 ms |
| memory afterwards | 4.9, 4.8, 4.8 GiB | 5.0, 5.0, 4.9 GiB |
| loading | 13.1, 11.5, 10.7 s | 14.6, 14.3, 13.4 s |

## 100 peers on 8 cores

This is [the grading-week benchmark](../docs/development/benchmark.md), with fsync and TLS on, on an otherwise idle machine with 32 AMD EPYC cores. The peers have 8 of them, and the driver 8 others.

```sh
week="bin/crosswalk-lab week --dir /tmp/week"
taskset -c 0-7 $week --peers 100 --rows 150000 --steps generate,up
taskset -c 16-23 $week --steps load
taskset -c 16-23 $week --steps run --rate 400 --seconds 15
taskset -c 16-23 $week --steps run,check,down --rate 1667 --seconds 30 --patience 90
```

Each cell lists three runs, which were made in turn with those of the other commit. Commit 8910e27 has the first core.

| | 5ecfd9c | 8910e27 | must |
|---|---|---|---|
| **1,667 edits a second** | **void**, **void**, **void** | valid, **void**, valid | |
| deliveries that were late or never came | 4, 11, 6 | 0, 1, 0 | 0 |
| last registry shows an edit, p99 | 25, 47, 37 s | 24, 26, 23 s | slowest 10 s |
| processor time for each derived row | 1.34, 1.62, 1.46 ms | 1.54, 1.69, 1.57 ms | 1 ms |
| memory afterwards | 12.1, 12.2, 12.0 GiB | 10.0, 9.8, 10.0 GiB | 28 GiB |
| disk for each visible row, logs included | 3.3, 3.6, 3.6 kB | 1.7, 1.7, 1.7 kB | |
| **400 edits a second**, just after loading | | | |
| last registry shows an edit, p99 | 3.0, 3.0, 3.0 s | 1.6, 2.2, 1.7 s | |
| processor time for each derived row | 2.6, 2.9, 2.8 ms | 4.3, 4.4, 4.5 ms | |
| **loading** | 23, 23, 23 s | 25, 26, 24 s | |

Every final row and hold was right in the runs of 8910e27 and in the first of 5ecfd9c. For the other two that result was not kept. The missing deliveries that were printed are all deletes. That happens rightly if a grade's
insert and delete show in the same step, but was not confirmed. Runs this short include much warming up, and their rows fit in the page cache.

## Large work

`bin/crosswalk-lab stalls` sends 100,000 rows down a chain of peers, while each writes and reads ten times a second, and another origin enters exams in the same
table. These are the longest times in seconds, at origin, relay and far end: the medians of three runs, with four peers on an idle 32-core AMD EPYC machine.

| large work | answered | shown at the end | a local write | a read | another origin's edit |
|---|---|---|---|---|---|
| none | | | 0.0, 0.1, 0.1 | 0.1, 0.1, 0.2 | 0.3, 0.3, 0.3 |
| one transaction | 12.9 | 25.8 | 0.8, 0.5, 0.6 | 0.7, 0.3, 0.5 | 1.6, 1.9, 1.8 |
| a fan-out at the origin | 0.0 | 6.4 | 0.1, 0.4, 0.4 | 0.2, 0.4, 0.5 | 0.7, 0.8, 0.9 |
| a fan-out at the relay | 0.0 | 5.9 | 0.1, 0.0, 0.4 | 0.1, 0.0, 0.3 | 0.6, 0.6, 0.7 |
| a backlog of 1,000 sheets | | 12.8 | 0.1, 0.4, 0.2 | 0.1, 0.4, 0.2 | 1.3, 2.0, 1.9 |
| a request of about 60 MiB | 13.1 | 32.4 | 3.3, 1.9, 2.1 | 1.2, 1.1, 1.1 | 5.8, 6.5, 6.5 |
