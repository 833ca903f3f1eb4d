# Who writes a crowd's bytes

**Problem.** At the full size the first run after a load wrote 543 MB/s and was void, and later runs wrote 20 kB for a derived row. We had [guessed](where-the-time-goes.md) that the load left compactions undone, and that the bytes followed the turns.
**The first was wrong, and the second only half right. Most bytes were copies of old imports**, which each sheet of grades dragged to campuses that had no use for them.

## Method

Half of the full size on half of its cores: `week --peers 150 --rows 20000000 --seed 5501`, loaded once on a virtual machine with 32 AMD EPYC cores and 62 GiB. Each run is `--rate 2500` for 120 s, straight after a start, pinned to 16 cores with its driver.
A first run begins from a copy of the loaded folders. They are single runs, their rows were not checked, and the host took 0.1 to 0.8 cores.

- `write_bytes` in `/proc/PID/task/*/io`, summed by the thread's name, says who writes.
- `perf record -a -e block:block_bio_queue -e writeback:writeback_single_inode` says what reaches the disk, discards included.
- Reading the segments of the log, and summing their writes by the key's first byte, says what is written. Only that last step found the cause.

| MB/s at fdfa3405 | first run, seconds 15 to 30 | second run, seconds 60 to 120 |
|---|---|---|
| the log of batches | 183 | 77, of which about 19 are zeros |
| flushes | 67 | 16 |
| compactions | 86 | 28 |
| saving the copy for SQL | 13 | 0, but 21 in the first minute |
| SQLite's own files | 0 | 0 |
| the file system's own blocks | under 1 | under 1 |
| all | 346 | 120 |

SQLite writes 140 MB/s, but into 1.8 GB of pages that stay dirty: this kernel keeps them for ten minutes. When it then wrote them all, in one run, that was 55 MB/s over half a minute, and the slowest 1% got no slower. A usual Linux does so every 30 s, which was not measured.

Of 1,778 MB of batches in the logs after the first run, **1,032 were deposits**. They are encrypted, so they were three quarters of the compressed log. Each then goes through a flush and some compactions too.

## The cause

[An entry goes ahead of the first message that names it](third-deposits-follow-rows.md), and a message names its *rests*: the transactions that brought the rows which were looked up. A sheet of 200 grades rests on up to 200 imports of 30 kB.
A relay passed all rests of a message on with anything that it caused. So a campus that got one grade of the sheet got the imports of all its students.
That ends only when each campus has every import of every campus that can reach it, which is why the first run was the worst. A small network has few imports, which hid it.

| way | first run: MB/s | slowest 1%; slowest | bytes of disk a row, after it | |
|---|---|---|---|---|
| fdfa3405 | 206 | 10.8; 17.1 s | 793 | |
| Forward no rest | 65, in 75 s | 10.1; 15.0 s, while the host took three cores | 605 | A bound only. Three lost disks could take a row that a fourth peer shows |
| Each rest says which edits need it | 108 | 6.8; 11.7 s | 718 | One edit of a course changes hundreds of exams, and so still needs all. It is in 30d7af44 |
| **Each change says which rests it needs** | **81** | **3.1; 5.6 s** | **647** | Taken |
| Store an entry only once; keep large values out of compactions | | | | Not built. A third to a half of the large entries had come before by another link |

The last two runs also have the two changes below. A second run gave 120 MB/s before, and 94 in a minute that had the kernel's writing of SQLite's pages. Processor time for a row did not change: 1,539 µs against 1,528.

A change needs what its speaker looked up, and what the changes that woke the speaker needed. Where that is not known, as in a repair or a job that was read from the disk, it needs all. A whole message still *waits* for all its rests, so nothing shows at another time.
A gathered row needs what its first match does, since any one match upholds it. So a campus keeps what it would have kept had each row come in a transaction of its own. The copies that are gone are those of transactions on which only other campuses' rows rest.
`RelayedDepositsTest` has both shapes, with five of six disks lost.

In `count --peers 36 --rows 300000 --seed 9 --rate 1500 --seconds 4 --load-students 100`, entries of over 8 kB that were forwarded in the run fell from 6.5 MB to 3.8 by edit, and to 2.9 by change. What is left is nearly all one edit of a course, each of whose changes rests on 13 imports.

## Two smaller changes

| | before | after |
|---|---|---|
| **The log is written over its flushed segments.** A new segment was zeroed, and an old one deleted, which on this disk is a discard that the engine's thread waits for. Discards by that thread, in second runs | 19.4 MB/s, 12 a second | 2.3 MB/s, 2 a second |
| **The first saving of the copy after a start** comes at a random time within half an hour, if there is a saved copy. Savings in the first minute | 21 MB/s | 0 to 4 MB/s |

Part of the first gain is that of the smaller log. Old records cannot pass for new ones, since each name of a file has another marker. It may keep three more segments, or 13 MB, at a peer that has been busy.

## At the full size

The first run after a load now writes 166 MB/s over ten minutes, where it wrote 543 over two. Its engines are on disk for 1.5% of their time instead of 48%, and the slowest 1% take 2.7 s instead of 75. [It is still void](where-the-time-goes.md), for a few edits.
Later runs write 158 to 173 MB/s instead of 303 to 332. There the kernel's writing of SQLite's pages did matter, which it had not at half the size: c000 was on disk for 26 to 30% of its time.

## Not built

| | why not |
|---|---|
| A rate limit for compactions, or compacting at rest | They are 15 MB/s of the 81, and follow what is put |
| Syncing a batch while the next turn runs | c000's thread was on disk for 0 to 6% of its time in these runs, and queued for a core for 16 to 20%. A second thread would queue too. The full size, which came later, speaks more for it |
| Fewer bytes for a sync | The log is now 55 MB/s in 3,600 syncs a second, or 15 kB each. Two blocks are the least that survives damage to one, so only fewer turns would halve it |
