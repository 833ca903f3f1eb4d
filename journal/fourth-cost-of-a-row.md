# What a derived row costs, a fourth time

**Problem.** With 300 peers and 50 million rows a derived row took 1,720 µs, and the log of batches alone wrote 12 kB for it. The aim was to halve the store's operations, to quarter the allocation, and to write fewer bytes, with no change of behaviour.
**Neither of the first two was reached.** Operations fell by a tenth, allocation by three tenths, and a crowd's writes by a sixth to a quarter. An engine by itself is a tenth faster. **In a real crowd the gain in processor time was lost in the noise.**

## Each change

`count --rows 40000 --seconds 6 --rate 1500`, with the first compiler and compact headers, for each derived row of the run. The counts repeat exactly. The claims and the bytes sent never changed, and up to 83a2072b every frame of `FormatsTest` is that of format 15.

| after | puts | gets | scans | bytes put | allocated |
|---|---|---|---|---|---|
| 7673e4d9 | 10.86 | 3.01 | 1.93 | 1,388 | 80,111 |
| no reader's entry for an item under a prefix that has one | 10.22 | | | 1,363 | |
| a speaker decodes only the guards that it can join; loops without iterators; fewer copies | 10.22 | 3.13 | 1.81 | 1,363 | 61,568 |
| a row's record says which of its speakers are silent | 10.38 | 3.13 | 1.51 | 1,388 | 60,535 |
| fewer streams and buffers (83a2072b) | 10.38 | 3.13 | 1.51 | 1,388 | 57,698 |
| other changes of that day | 10.40 | 3.13 | 1.53 | 1,387 | 58,064 |
| a child that only follows its parents is stepped for that alone | 9.80 | 3.11 | 1.50 | 1,363 | 55,836 |

With `--seconds 20 --rate 1500` and the usual 150,000 rows, 4a5ff4bb makes 10.31 puts, 3.77 gets and 1.56 scans where 7673e4d9 makes 11.65, 3.46 and 2.39. It allocates 63,400 bytes against 92,217, and stores 543 bytes for a loaded row against 571.

The first two lines of changes were counted together, and split by the kind of operation. Side by side on a busy machine, once:

| | µs for a loaded row | for a row of the run | allocated |
|---|---|---|---|
| 7673e4d9 | 235 | 460 | 80,111 |
| 83a2072b without `IndexedLoops` | 220 | 425 | 65,235 |
| 83a2072b | 207 | 412 | 57,698 |

Iterators were a ninth of all allocation, in hundreds of places. So the build rewrites the core's loops over lists, and the source keeps its `for`.

## A real crowd

`week --peers 100 --rows 3000000 --seed 9303`, with `CROSSWALK_JAVA_OPTS=-XX:TieredStopAtLevel=1`, on a quiet machine with 32 AMD EPYC cores. Each build loaded once. Then, alternately, each was started, pinned to 12 cores, and ran `--rate 1667 --seconds 40`. The rows were not checked.

| | d202082c | 83a2072b |
|---|---|---|
| µs for a loaded row | 390 | 384 |
| disk for a row after the load, bytes | 922 | 766 |
| µs for a row of the run | 1,642, 1,512, 1,560 | 1,538, 1,521, 1,566 |
| MB that the peers wrote in it | 3,772, 3,411, 3,242 | 3,183, 2,752, 2,613 |
| the machine's MB/s | 84, 76, 81 | 69, 61, 55 |
| shown from when due, p99, s | 1.82, 1.73, 1.78 | 1.41, 1.61, 1.65 |

Why a tenth in `count` is nothing here was not traced. A free tick spends a gain on more turns, and runs of 40 s are full of compiling. Neither explains the load's 2%. There the note of silence writes a row twice when its speaker runs a turn later: 1.93 puts of rows in `count`'s load, against 1.72.

## Why the log took 12 kB

The disk takes each logged byte three times: as a zero that prepares the segment, as a record, and as a spare. Each sync also writes the begun block again and pads the last, twice over, which is 8 kB on average. So a row costs three times its 2 kB, and 8 kB for each of its syncs.

| way | by a model, on 9,982 syncs from the logs of 12 real peers | |
|---|---|---|
| as it was | 41.9 kB a sync, for 11.2 kB of batches | |
| **LZ4** | 22.2 kB: the batches shrink to 41% | Taken. The native library is shared like the others |
| Deflate | the batches shrink to 37% | Not timed. It gains little more |
| Reuse segments instead of zeroing new ones | a third of what follows the batches | Not built: a peer would keep about 10 MB more |
| A spare of the new bytes alone | 2 kB a sync | Not built: damage to the begun block could no longer be mended |

What is left follows the turns, and not the rows. Two blocks for a sync is the least that survives damage to one.

## The roofline

Shares of the engine's thread, in one profile each of 7673e4d9 with the first compiler:

| | 12 peers, 600,000 rows | the largest campus at the full size |
|---|---|---|
| scans | 9.4% | 22%: guards 9.9, sayings 6.5, readers 2.7 |
| gets | 4.9% | 17%: forwarded stamps 3.0, an edit's parents 2.0, `needGuard` 1.6 |
| giving RocksDB the batch | 3.5% | 2.2% |
| writing and syncing the log | 6.2% | |
| the machinery of streams; of iterators | 4.7%; 2.4% | |
| the JVM's stubs for interfaces and type checks | 7.4% | |

**So half of all operations are worth 9% at a small peer, and 20% at the largest.** No method of ours has over 2%, and after these changes no place has over 3% of the allocation. A row of 500 µs cannot come from this side. It needs optimised code and fewer turns: see [optimising a crowd](optimising-a-crowd.md).

## What was not built, and why

| step | reckoning |
|---|---|
| Finding exams by their key, and listing none as a reader | It saves up to 1.6 puts, or about 1%. Each new student, enrolment and course would then cost a scan for its children, which takes most of that back |
| A record of a student's enrolments, or a get for each neighbour's, in place of the scan | At the largest campus a get that finds something costs about two thirds of a seek, and an exam would need two or more |
| RocksDB's filter for prefixes | It takes a fixed length. A student's number begins at the fifth byte of a guard's key and at the seventh of a saying's, so a length would fit only some schemas |
| A mark in place of the forwarded stamps | A neighbour gets only the entries that its messages name, so no mark says which it has. Their gets mostly find a record. Our guess is that new stamps push the old ones out of the 16,384 that are remembered; no small run shows it |
| No local step at all for a noted reference | It is now one look-up and one reader's entry. Waking children through their foreign key would miss one that refers to a name which its parent never had here |
| No silent speakers; sayings that are made again | A speaker needs its guards to know that it is silent. A saying is also its speaker's memory, which later steps read |

## Two bugs that this work brought

- **A hash that is 0 or large.** The note of silence was first a number from 1 to 3 before the hash of a speaker's reads. That hash is 1 if the only read is the question about a placeholder whose upper half is 0, and the row could then not be read. All guarding tests passed, and a random case found it. The note is now a number in a form that is never written (`RowRecordTest`).
- **The optimising compiler of JDK 25.0.3 got a scan's end wrong.** `Batch.after` copied a prefix with `Arrays.copyOf`, and incremented the last byte. Once `scan` was split in two, escape analysis removed the prefix, and the increment read a 0: `Sayings.stops` found nothing from about its 150,000th call on.
  It needs the scan inlined into a caller with a constant prefix, and goes with `-XX:-EliminateAllocations`. A larger buffer in `Encoder` did not help, nor did `System.arraycopy` there. Reading the byte from the prefix, and not from its copy, does (`SayingsTest`). 7673e4d9 has the same increment, and did not fail in that loop.

## Upgrading to format 16

The meaning has changed too, so rows are derived again, and a peer goes through them twice before it answers: a third of that time to fold and list them, and three fifths to check their constraints. The largest campus of the full size took about three minutes, and `up` gave up after two. It now waits while a peer uses the processor (`Patience`).
Twelve peers with 668,327 rows of format 15 all answered after 27 s on busy cores. No row differed, and none was listed as changed.
