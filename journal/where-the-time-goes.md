# Where grading week's time goes

**Problem.** Runs at the full size were void, and said only how late the edits were. `week` now says for each phase when half, nine in ten and all of the peers had finished, and what their threads did until then ([the method](../docs/development/benchmark.md#what-is-measured)).
A machine in the tables below is one peer's process. All 300 and the driver share 32 quiet AMD EPYC cores and one disk. The network has 50 million rows, from seed 41027 unless another is named.

## The limits, and how they are counted

| phase | least time | counted from |
|---|---|---|
| Start | 3.4 s | The peers read 4.8 GB as they start, and [this disk](syncs-of-a-crowd.md) moves 1.4 GB/s. That takes loading and compiling code as free, which it is not for a JVM: a peer that starts alone takes 2.3 s of a core, or 22 s for all |
| Load | 150 s | 50 million rows at the 96 µs of the bare prototype, on 32 cores. Writing the 33 GiB would take 26 s |
| The peak | 1.5 cores | 15,000 derived rows a second at 96 µs |
| One edit | 8 ms | Six hops out, the answers back and the seal out are 18 turns. Each takes a wake-up, a sync, a frame and its TLS: 0.45 ms at [cold prices](roofline-of-a-crowd.md) |
| The largest sheet | 140 ms | The same, with 200 rows at 96 µs at each of seven campuses in turn |

## Before: d202082c

That is 7673e4d9 with the meter. One load, and then three runs, each straight after a start. **All three are void.** The rows were not checked.

| | start | load | 5,000/s for 120 s, first after the load | 2,500/s for 60 s | 5,000/s for 60 s |
|---|---|---|---|---|---|
| took; limit | 67 s; 3.4 s | 709 s; 150 s | 423 s until quiet; 120 s | 67 s; 60 s | 207 s; 60 s |
| half of the peers had finished | 65.5 s | 73 s | 179 s | 63.4 s | 105 s |
| nine in ten | 66.1 s | 223 s | 189 s | 63.4 s | 106 s |
| the last | 66.4 s | 705 s | cut off at 190 s | 63.5 s | cut off at 106 s |
| an edit, from when due: typical; slowest 1% | | | 44 s; never | 0.92 s; never | 7.8 s; never |
| cores in user code; kernel; idle or waiting for the disk | 22.4; 1.5; 7.7 | 29.9; 1.9; 0.1 | 24.9; 2.2; 4.5 | 22.5; 2.8; 5.8 | 23.7; 1.9; 5.9 |
| MB/s written | 41 | 277 | 451 | 226 | 227 |
| engines: computing | | 7.3% | 5.4% | 5.8% | 5.0% |
| in the kernel, which has all sending | | 0.2% | 0.3% | 0.6% | 0.3% |
| on disk | | 0.2% | **46.2%** | 0.9% | 3.6% |
| waiting for a core | | 36.8% | 12.5% | 5.8% | 14.4% |
| waiting for the collector or a lock | | 8.0% | 1.3% | 0.4% | 1.0% |
| waiting for a neighbour, a client or the tick | | 47.4% | 34.3% | 86.5% | 75.6% |
| the busiest engine: computing; idle | | c000: 50%; 18% | c143: 58%; 0.5% | c245: 88%; 1.3% | c245: 76%; 1.8% |
| seconds of a core: engines; compilers; collector | | 12,408; 1,973; 1,857 | 3,190; 702; 310 | 1,291; 983; 90 | 1,708; 852; 139 |

In the last run `perf record -a -g` sampled all cores from second 30 to 50. Of the busy samples 61% were in Java code, 15% in RocksDB, 12% in the JVM itself, 4% in the kernel's calls for files, and **1.4% in those for sockets**.

Why the last were last:

- **Start:** there is no tail, since a crowd compiles first and opens together. All of it is computing.
- **Load:** more work. The tail is two thirds of the phase, and is the three largest campuses, each of which enters its rows through one thread. c000's computed for 350 s, and queued for a core for 113 s.
- **The peak:** more work, at three small campuses. c245, c143 and c295 were never idle, at half the rate too, while the other engines were idle for three quarters of their time. All others waited for those three, since an origin seals in order.
  A peer's finish hides that: the catalogue's edit reaches every peer each second, so all finish together.
- **The first run after a load** also waited for the disk, at every peer alike. Half the rate wrote as many bytes as the whole, so the bytes follow the turns, and not the rows.

## After: 67e8932b

It has [the cure for those three campuses](the-last-campus.md), optimises the largest peers first, and has [cheaper rows and a compressed log](fourth-cost-of-a-row.md). Those were measured together here; their own pages have what is known of each alone.
All four runs are of 5,000 edits a second for 120 s. The fourth followed the third with no start between. After it none of 57,794,762 rows differed.

| | start | load | first after the load | second | third | fourth |
|---|---|---|---|---|---|---|
| took; limit | 76 s; 3.4 s | 771 s; 150 s | 139 s; 120 s. **Void** | 122 s | 122 s | 122 s |
| half of the peers had finished | 74.3 s | 78 s | 138.6 s | 122.1 s | 122.0 s | 121.8 s |
| nine in ten | 75.5 s | 235 s | 138.6 s | 122.2 s | 122.2 s | 121.9 s |
| the last | 75.8 s | 767 s | 138.7 s | 122.3 s | 122.3 s | 122.1 s |
| an edit, from when due: typical; slowest 1%; slowest | | | 8.7; 75; 84 s | 1.1; 3.8; 6.4 s | 1.5; 4.9; 8.1 s | 1.6; 3.1; 4.8 s |
| cores in user code; kernel; idle or waiting for the disk | 25.0; 1.4; 5.2 | 29.6; 2.2; 0.1 | 23.2; 2.8; 5.5 | 24.2; 3.2; 4.0 | 24.4; 3.3; 3.7 | 24.0; 3.6; 3.7 |
| MB/s written | 50 | 176 | 543 | 332 | 303 | 325 |
| engines: computing | | 7.3% | 5.4% | 6.7% | 6.8% | 6.7% |
| in the kernel | | 0.3% | 0.5% | 0.6% | 0.7% | 0.7% |
| on disk | | 0.1% | **48.0%** | 3.2% | 11.4% | 15.8% |
| waiting for a core | | 38.3% | 11.6% | 11.6% | 13.1% | 12.7% |
| waiting for the collector or a lock | | 8.2% | 0.7% | 0.3% | 0.4% | 0.4% |
| waiting for a neighbour, a client or the tick | | 45.9% | 33.9% | 77.6% | 67.7% | 63.8% |
| c000: computing; on disk; idle | | 58; 3; 15% | 37; 46; 1% | 54; 12; 14% | 49; 27; 8% | 47; 36; 2% |
| seconds of a core: engines; compilers; collector | | 12,591; 2,982; 1,615 | 2,422; 430; 145 | 2,653; 189; 64 | 2,701; 211; 71 | 2,673; 186; 70 |
| µs a derived row | | 529 | 1,670 | 1,513 | 1,529 | 1,509 |

**What it cost elsewhere:** the start took 9 s longer, the load 62 s longer, and the peers had 85 GiB after the load where they had 80. Each is one run, on another machine of the same kind.

Why the last are last now: the two largest campuses have the most work, and their one thread also waits for each of its syncs. The slowest edits of the second and third runs came with long turns in the first four seconds, which mostly queued for a core.

## With fewer copies of old imports: 64615545

We had blamed the first run on compactions. It was [copies of old imports](who-writes.md), which are no longer sent. This commit also has [a start that prepares more code](the-first-seconds.md), and that day's first cures of the core.
The network is a new one, of seed 73819. Each run is of 5,000 edits a second, straight after a start. After the third none of 63,748,917 rows differed.

| | start | load | first after the load, **600 s** | second, 120 s | third, 120 s |
|---|---|---|---|---|---|
| took; limit | 78 s; 3.4 s | 771 s; 150 s | 602 s; 600 s. **Void** | 122 s; 120 s | 123 s; 120 s |
| half of the peers had finished | 76.2 s | 76 s | 601.8 s | 121.5 s | 122.5 s |
| nine in ten | 77.4 s | 243 s | 602.0 s | 121.6 s | 122.8 s |
| the last | 77.7 s | 767 s | 602.0 s | 121.7 s | 123.0 s |
| an edit, from when due: typical; slowest 1%; slowest 0.1%; slowest | | | 1.2; 2.7; 3.9; **16.9 s** | 1.0; 2.9; 4.3; 5.8 s | 1.7; 4.4; 5.7; 7.6 s |
| each origin's slowest edit: half; nine in ten | | | 2.9; 4.0 s | 2.4; 3.4 s | 3.6; 5.1 s |
| acknowledged, slowest 1% | | | 261 ms | 315 ms | 522 ms |
| cores in user code; kernel; idle or waiting for the disk | 27.4; 1.3; 3.2 | 29.1; 2.1; 0.1 | 24.3; 3.1; 3.9 | 23.6; 3.3; 4.3 | 25.0; 3.2; 3.2 |
| MB/s written | 39 | 143 | 166 | 173 | 158 |
| engines: computing | | 7.4% | 6.9% | 6.7% | 7.0% |
| in the kernel | | 0.3% | 0.6% | 0.7% | 0.6% |
| on disk | | 0.5% | 1.5% | 7.3% | 11.3% |
| waiting for a core | | 38.6% | 12.1% | 11.1% | 14.7% |
| waiting for the collector or a lock | | 7.8% | 0.3% | 0.3% | 0.4% |
| waiting for a neighbour, a client or the tick | | 45.5% | 78.5% | 74.0% | 65.9% |
| c000: computing; on disk; idle | | 55; 2; 19% | 54; 10; 15% | 49; 26; 9% | 47; 30; 7% |
| seconds of a core: engines; collector | | 12,833; 1,603 | 13,540; 285 | 2,667; 56 | 2,804; 74 |
| µs a derived row | | 532 | 1,489 | 1,435 | 1,515 |

The very first start, which also rehearses, took 132 s. The peers had 87.9 GiB after the load, and 66 to 71 after a run.
In the fifth minute of the first run the log wrote 71 MB/s, flushes 19, compactions 44 and the savings of the copy for SQL 15.

Why the last were last:

- **Start and load:** as before.
- **The first run is void for a few edits, and we do not know why they were late.** The slowest came from the small campus c195, and the next origins were c001 and c039. No turn of any peer took over 1.3 s, and no more transactions were under way at any look than at the first.
  So it probably waited for another peer or for a later edit, and not for a core or the disk. The driver does not say which edit it was, nor when. Nothing shows whether earlier commits have the same, since none has run for ten minutes without worse trouble.
- **In the second and third runs** the first ten seconds were the worst. The third's longest turns came then, and mostly queued for a core. The second also had syncs of 0.8 s at second 57.
- **The time on disk is now the kernel's writing of SQLite's pages.** It left those 4.5 GB dirty for the first 500 s of the first run. In the other two it wrote about 50 MB/s of them from the first minute on, and the disk's flushes fell from over 4,000 a second to about 1,000 at the worst. That these go together was not tested apart.

## The same seed at 966ed79c

One run of 600 s, first after the load, was valid: p99 2.15 s, slowest 5.4 s, acknowledged in 209 ms, 1,478 µs a row. None of 59.8 million rows differed. The five slowest edits came from c001 and c002, in seconds 1.5 to 2.5.
The load took 707 s, and left 76 GiB and 685 bytes a row, which were 756 after the run. The edit of 17 s did not come again, and its cause is still not known.

## With an even tick: abbccc91

It has [the even tick](what-a-turn-is-worth.md#the-shape-of-the-tick), [a head start that finishes](the-first-seconds.md#the-head-start-did-not-finish) and [plain lists](fifth-cost-of-a-row.md). The network is a new one, of seed 60917, on another machine of the same kind, so **the gain over 966ed79c is not that of an alternating comparison**.
Each run is of 5,000 edits a second, straight after a start. After the second none of 60,748,206 rows differed.

| | start | load | first after the load, 600 s | second, 60 s |
|---|---|---|---|---|
| took; limit | 69 s; 3.4 s | 813 s; 150 s | | |
| an edit, from when due: typical; slowest 1%; slowest 0.1%; slowest | | | 0.63; 1.51; 2.2; 3.7 s | 0.71; 2.05; 2.5; 3.6 s |
| the slowest 1% of those due in seconds 0 to 4; 4 to 8 | | | 3.3; 1.1 s | 2.7; 1.4 s |
| acknowledged, slowest 1% | | | 178 ms | 241 ms |
| cores in user code; kernel; idle or waiting for the disk | 27.9; 2.0; 2.0 | 29.9; 1.9; 0.1 | 23.2; 3.2; 4.7 | 22.7; 3.4; 5.1 |
| engines: computing; on disk; waiting for a core | | 7.4; 0.1; 36.8% | 6.6; 1.2; 9.9% | 6.5; 8.6; 10.4% |
| c000: computing; on disk; idle | | 60; 2; 13% | 54; 6; 20% | 46; 21; 15% |
| µs a derived row | | 558 | 1,439 | 1,410 |

In the first run the slowest 1% took 1.1 to 1.2 s until second 192, about 1.3 until 448, and up to 1.85 s after that. All five slowest edits of each run were due between seconds 1.1 and 2.1.
The look at a long turn's stack now waits until the turn has lasted 200 ms, since that thread took 4.8% of eight overloaded peers. Its gain was not measured apart, nor was that of rehearsing new numbers.

## What stands in the way

The peak takes 26 cores against a limit of 1.5, and a typical edit 0.6 s against 8 to 140 ms. So we are far from twice the limit. Three runs of three on fresh seeds have not been made.

| must that is missed | what stands in the way |
|---|---|
| 2 s from the first second | Only the first four seconds miss it. [Warm peers are often late then too](what-a-turn-is-worth.md#the-shape-of-the-tick), so more warming is not the whole cure. Next: begin a peak with a tick, and warm the driver |
| 10 s in a week with new numbers and an outage | [It takes the last idle cores](identity-travels.md#grading-week-with-new-numbers-is-void), and was void in two runs of four |
| 10,000 edits a second; 500 µs a row | A row costs 15 times the prototype's, in the first compiler's code, with a flat profile. It needs compiled code that processes share, or half the work for a row. With enough cores the next limit is [a campus's one thread](the-last-campus.md), which is also two thirds of the load's time |
| 100 peers on 8 cores serve again in 90 s | Each takes 6.6 to 8 s of a core to start, much of it in compiling code that all have in common. It was not measured again |
| 600 bytes a row | It is 705. [Encrypted copies of the logs](saving-the-copy.md#why-the-disk-grew-from-402-to-587-bytes-a-row) were nearly a third of a store when last counted |

Two changes were weighed and **not built**, so their gain is only reckoned:

- **Dirtying fewer pages of the copy for SQL.** A query makes its peer apply the waiting steps, and a row then writes some pages at random places. While the kernel writes those out, the largest campuses wait for the disk for a fifth to a quarter of their time, as in the second run.
  A usual Linux does that every 30 s, and this one after ten minutes, so **the first run is the easier case**. The cure would be to answer queries from the copy and the recent steps together, which makes every join one of unions.
- **Syncing a batch while the next turn runs.** In the first run c000 was on disk for 6% of its time, and idle for 20%. Nothing may be sent before its sync has ended, so a slow disk would delay a hop as much as now. It would raise the highest load of one campus, which 32 cores do not reach.

## 7673e4d9 against ddbad5c7, with few rows

Alternating on the same kind of machine: 300 peers, one million rows, seed 41027, 5,000 edits a second for 30 s straight after a start. The rows were not checked. The host kept cores from the first pair, and both of those runs are void.

| | ddbad5c7 | 7673e4d9 |
|---|---|---|
| p99 from when due | 27.3, 4.5, 6.6 s | 17.0, 3.6, 5.0 s |
| the slowest | 29.3, 6.1, 7.6 s | 18.7, 5.2, 7.3 s |
| µs a derived row | 1,509, 1,171, 1,163 | 1,400, 1,206, 1,174 |
| start, run and stop | 131, 94, 97 s | 135, 108, 112 s |

So the three campuses' trouble needs many rows to show.
