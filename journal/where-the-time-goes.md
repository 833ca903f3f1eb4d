# Where grading week's time goes

**Problem.** Runs at the full size were void, and said only how late the edits were. `week` now says for each phase when half, nine in ten and all of the peers had finished, and what their threads did until then ([the method](../docs/benchmark.md#what-is-measured)).
A machine in the tables below is one peer's process. All 300 and the driver share 32 quiet AMD EPYC cores and one disk. The network has 50 million rows, from seed 41027.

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

## 7673e4d9 against ddbad5c7, with few rows

Alternating on the same kind of machine: 300 peers, one million rows, seed 41027, 5,000 edits a second for 30 s straight after a start. The rows were not checked. The host kept cores from the first pair, and both of those runs are void.

| | ddbad5c7 | 7673e4d9 |
|---|---|---|
| p99 from when due | 27.3, 4.5, 6.6 s | 17.0, 3.6, 5.0 s |
| the slowest | 29.3, 6.1, 7.6 s | 18.7, 5.2, 7.3 s |
| µs a derived row | 1,509, 1,171, 1,163 | 1,400, 1,206, 1,174 |
| start, run and stop | 131, 94, 97 s | 135, 108, 112 s |

So the three campuses' trouble needs many rows to show.
