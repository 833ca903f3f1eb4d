# The copy for SQL is saved as a whole

**Problem.** At [the full size](full-size.md) 8,008 queries timed out, because the threads of the large copies waited for the disk.

We counted what each thread wrote (`/proc/PID/task/*/io`), with 50 peers, 6 million rows, 1,000 edits a second and a query a second at each peer. The largest had 580,000 rows. Each column is one run of 40 s.

| bytes for a changed row | 5f680421 | a first version of this design |
|---|---|---|
| SQLite | 9,700, all synced by the thread that queries wait for, half at random places | 3,600 newly dirty, none synced by that thread |
| the log of batches, in whole blocks and with its spares and zeros | 5,300 | 5,500 |
| RocksDB's flushes | 730 | |
| its compactions | 1,040 | |

The second run followed a restart, so RocksDB had little to flush, and each page of SQLite was dirtied for the first time. It misses the saving, whose thread is short-lived. That version also still cut its log back at each checkpoint.

| option | why not, or why |
|---|---|
| Never sync, and rebuild after a crash | At 30 µs a row, a third of the rows take eight cores a minute, on top of a start that has 90 s in all |
| Checkpoints on another thread | Not built. The disk still gets 5 kB a row for the log, and the writer syncs each time that it begins the log again |
| Recent changes in small tables, under a view | Not built. Every join would be one of unions, for SQLite's planner to get right |
| **Never sync, and now and then write the whole file to a second one** | Chosen. The writes are in order, and nobody waits for them |

A saving is due when it costs at most 1 KiB for each row changed since the last, or after half an hour. The engine keeps its steps from there on, which is about 6% of the rows and a minute more.
A stop syncs the file and writes its checksums beside it, and a start takes those away. A file without them is never read, so no state that a power cut may leave has to be understood.

**It costs** a second file of 60 bytes a row, and more kept steps. `kill -9` now costs the same catching up as a power cut. The kernel still writes dirty pages back when it likes, and a writer can still meet its limit on those.

## Why the disk grew from 402 to 587 bytes a row

`count --peers 300 --rows 1500000 --load-students 150 --seed 9` stores 530 bytes a row at c6bb2c74 and 700 at 5f680421. Deposits went from 40 to 206, since they [follow their rows](third-deposits-follow-rows.md), and no other kind of record gained over 6.
They are encrypted, so RocksDB cannot compress them. We had suspected the host.

## Four faults of the first design

A second reading of what the code assumes of SQLite found them. Each has a test in `FollowerTest` that failed before f2663aff.

| fault | cause | cure |
|---|---|---|
| An `apply` during a query of over ten seconds threw the intact copy away, and kept the deleted file open | Only the last connection to close empties the log, and closing left the readers running | Closing breaks them off and waits for them |
| With little room, that `apply` stopped the peer for good | Putting the saved copy in place failed, and so did the opening | The copy is then rebuilt |
| Steady slow queries kept the copy from being saved, so no step was forgotten | A saving needed a complete checkpoint by chance | A saving that is due drains the readers, as a long log does |
| Another program could open the file after the first saving, and deleted its log | Closing any descriptor of a file drops the process's lock on it | The saver's descriptor stays open. It is stopped by a flag, since an interrupt closes a channel |

Breaking a query off would have turned its answer into a 503, and waiting for it would have kept all edits waiting for up to 30 s. So its request goes back to the `Lobby`, and is answered under the next definition.

Left as they are, and only read: `SQLITE_CANTOPEN` counts as damage, though a lack of descriptors gives it too; nothing is saved while less than twice the copy is free; and each start saves the whole copy in its first minute with a step.
