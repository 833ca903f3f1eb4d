# The syncs of 300 peers on one disk

## The problem
At 9e88edc58, with 50 million rows and 5,000 edits/s, a sync took 78 ms, at only 2,600 syncs a second. The same disk does 14,600 of that kind flat out, and writes 1.4 GB/s.
The machine is a virtual one with 32 AMD EPYC cores, Linux 7.3, one virtio queue, and ext4 without a journal.

A trace of the block layer showed six requests for each sync: data, inode and flush, for the log and again for the mark. The threads' kernel stacks showed where they waited: in `rq_qos_wait`, the throttle for writeback.
Writes levelled off near 20,000 a second at 2,000 and at 5,000 edits/s alike. Our reading is that the throttle hands each of its few places to a sleeping thread, which keeps it while it queues for a core. So the disk looks slow when the *cores* are full.

## Options
A hundred processes that only write 3 to 4 kB and sync, for one second each:

| | through the page cache: syncs/s, µs of processor | past it |
|---|---|---|
| log, then mark | 14,600, 186 | 15,300, 173 |
| one flush, with a second copy elsewhere in the file | 13,900, 213 | 22,500, 112 |
| one flush, one write | 24,200, 110 | 34,400, 74 |

The mark is what tells damage to the last batch from a torn write. No single flush can do exactly that: a power cut may keep any part of it, so a mark without its batch proves nothing.

| way to one flush | |
|---|---|
| Leave the mark out | Damage after a power cut would drop a batch in silence. Refused before |
| Take a bad record without a blank sector for damage, as etcd does | Not built. A file that has grown may show old bytes after a power cut, and a sound store would be refused |
| **A spare copy in the next block, in the same write** | Taken. Damage to either copy loses nothing, and the next write goes over the spare |

Turns that answer a client, or a read, keep the mark, since what they hold is nowhere else. A busy peer takes such a turn about once a second. An unsynced hint keeps the whole check after a mere `kill -9`.
**What is weaker:** after a power cut, damage to both copies of the last relayed batch opens as an older copy. It is left to the neighbours' hello to notice that.

## What each step gave
Single runs. Other work shared the disk, and in the runs of 300 took up to nine cores.

| | peers | edits/s | a sync, ms |
|---|---|---|---|
| before | 100 on 11 cores | 1,700 | 6.0 |
| direct, with the spare | | | 5.7, and 5.1% of a peer's time for 7.1% |
| and shorter turns | | | 3.9 |
| and no inode | | | 2.6 |
| before, 50 million rows | 300 | 5,000 | 78 |
| direct, with the spare, 2 million rows | 300 | 5,000 | 42 |

**The wrong guess** was that direct writes, which the throttle lets pass, would be enough. In that last run nine tenths of the wait were in the throttle or for the inode's block.
Without a journal ext4 writes a file's new time at each `fdatasync`. Blocks that were overwritten in place need only the flush, and a sync of the unchanged folder gives that: traced, 100 of them made 101 writes, 101 flushes and 1 write of an inode, against 105.
A second reader found two ways in which that would have lost acknowledged edits. ext4 takes `O_DIRECT` and still buffers in an encrypted folder, and the JDK can name a file system that another is mounted over.
So the folder is used only if the device's number matches, and the file's first write has left nothing in the page cache. Neither case was reproduced.
This rests on how ext4 is built and not on POSIX, so it is done only there. `DisksTest` cuts the power of such a file system, and counts its flushes.

**The second wrong guess** was that the syncs after the file had grown were what remained. A busy log now zeroes its segment at once; that gain was not measured.
But the flush itself goes through the throttle. At twice the load, with all cores full, a sync took 14 to 44 ms, and a third of the threads that waited there were SQLite's checkpoints.

## Not tried
Turning the throttle off (`wbt_lat_usec`), which is the operator's to do; rarer checkpoints; recycled segments.
