# The first seconds of a peak

**Problem.** A crowd that takes the peak straight after its start falls seconds behind at once. It has few cores to spare, so that backlog lasts half a minute, and 1% of ten minutes are only six seconds.

**Outcome.** Each peer now compiles its code from a list, and runs it once in memory before it answers. With 75 peers the median p99 of the first 15 s fell from 4.0 to 2.1 s, though two runs of eleven were as bad as before, or worse. It costs a tenth more processor time at the start.
**It does nothing for the minutes after that**: see [what a turn is worth](what-a-turn-is-worth.md).

## What the peers really ran

`perf` sampled eight middling peers of a crowd of 60, at fdfa3405, on cores that other work shared. `jcmd Compiler.codelist` gave the level of each address. These are shares of the engine's thread.

| | first 4 s | seconds 12 to 45 |
|---|---|---|
| the first compiler's plain code | 23% | 47% |
| the JVM itself, mostly linking calls | **36%** | 6% |
| the interpreter, and its adapters | **17%** | **10%** |
| stubs for calls through interfaces | 3% | 7% |
| code that counts; optimised code | under 1%; 1% | 2%; 3% |
| RocksDB; the kernel | 6%; 9% | 11%; 8% |

1. **Compiled code is not linked.** The JVM resolves each call when it is first made, and each of 300 peers did so in the same seconds.
2. **`AOTCompileEagerly` misses hundreds of methods**, such as the constructors of `State` and `Lives`. By our reading it compiles a method only when a class that it waits for is initialised.
3. **The JVM's own rules were back as soon as a peer served.** So it gave those methods counters, and then optimised them at the peak. The two compilers took 45 s of a core in the first 30 s of 300 peers.
4. Every peer's parser learnt its grammar from the first query, in the same second.

## What was built

- `DryRun` plays 38 transactions and six queries on the rehearsal's six campuses, with engines in memory. The definition and the edits lie ready beside the class cache. It takes 0.45 to 0.5 s of a core.
- `WarmUp` asks for each method that the rehearsal compiled, a hundred at a time. With the JVM's own rule, a fifth of the compiler's time went into searching its queue.
- The JVM's own rules return only when a peer's turn to be optimised has come.
- A crowd starts three peers for every two cores, since each waits for its compiler.
- The looks at a long turn no longer compile patterns. In an overload that thread took 3% of the machine. The gain was not measured.

## Options

300 peers with 1.5 million rows on 32 quiet cores, seed 41027, 5,000 edits a second. Each is one run on a copy of one loaded network, and the rows were not checked. The trials and their counters are in 80252f65.

| the first 12 s | all answer after | acknowledged, p99 | shown from when due: p50; p99 | compilers, s of a core |
|---|---|---|---|---|
| fdfa3405 | 74 s | 895 ms | 1.27; 3.92 s | 22 |
| the dry run, the JVM's rule and then the missed methods, and no counters | 85 s | 419 ms | 0.97; 2.47 s | 8 |

75 peers with 1.2 million rows and 1,250 edits a second, with the driver, on two virtual machines of 8 cores. Their hosts had other work, and equal runs differ by a factor of two.

| the first 15 s | processor time of a start, s a peer | acknowledged, p99, ms | shown from when due, p99, s |
|---|---|---|---|
| before | 5.4 to 6.5 | 510, 539, 759, 849, 1,041, 1,288 | 2.5, 3.0, 3.4, 4.7, 5.6, 6.0 |
| as in the last table | 6.2, 6.6 | 194, 456 | 2.2, 2.6 |
| a list of the 5,400 optimised methods alone | 5.4, 5.6 | 326, 409 | 2.7, 3.0 |
| a list of all 9,500 | 5.9 to 7.2 | 157, 194, 212, 271, 389, 476 | 1.8, 2.1, 2.1, 2.4, 3.1, 3.4 |
| **that, and the queries** | 5.7 to 6.8 | 139, 162, 235, 492, **3,263** | 1.6, 1.8, 2.1, **5.6, 9.3** |

The run of 9.3 s was void, and so was the next on the same peers. A row took 1,860 µs in it, against 1,250 in good runs. Both bad runs were on one machine, and stayed bad after the first 15 s. We suspect its host, and have not shown it. A third machine was void in both of its runs, and is left out.
The short list left twice as much to compile at the peak.

**What failed.** Compiling a method after 16 calls and not 200 tripled the first compiler's time in the first 20 s, from 21 to 62 s of a core, and the p99 stayed as it was. The host took three cores in those runs, and both were void.

**What is left.** Sockets, TLS, RocksDB and SQLite are not in the dry run. Some 240 methods of the JDK, which are compiled before the rehearsal records, keep code that counts. A peer has 10 MiB more after its start.

## The head start did not finish

Eight peers of 300 are optimised while the crowd starts. But each asked for one method at a time, and shared its core equally with those that were starting. So the largest went on compiling under the first load, out of its own claim to the cores.
And at rest all peers had the least claim, so the largest had to earn theirs again in the first seconds of a peak.

Now a peer has a least claim by its part of the machine's stored bytes, takes it before it warms up, and asks for 25 methods at a time until it serves.
These are single runs of 20 s straight after a start, with 300 peers and 6 million rows of seed 5171 on 32 cores. The rows were not checked. The switches are in 383a7526 and c137127a.

| | all answer after | c000's optimising compiler in the run | p99 of the first 4 s; of all 20 |
|---|---|---|---|
| before | 64, 66 s | 9.0, 9.2 s | 3.5, 2.6; 2.4, 2.2 s |
| the least claim, only once a peer serves | 67, 66 s | 10.3, 8.9 s | 2.7, 3.3; 2.3, 2.9 s |
| all three, on another machine, whose host took up to three cores | 87 s | under 1.6 s | 3.4; 4.4 s |
| all three and [plain lists](fifth-cost-of-a-row.md), on that machine | 95 s, with the rehearsal | under 1.7 s | 3.1; 2.5 s |

So all eight now finish, which frees nearly half a core at the largest campus. **These runs show no gain in the first seconds' latency.**

**Looked at, and left.** Of a middling engine's samples in its first 25 s, 5% were in the interpreter, spread over 69 methods. The JDK's methods that keep counting took under 0.5%.
Making new cursors of RocksDB took about 1%. c137127a keeps them for 16 writes, but they then pin memtables at idle peers, and a load left 60.8 GiB against 59.7, once each. It was not taken.

## On three machines

The questions for separate machines were whether 100 peers on 8 cores still serve again within 90 s, and whether the full size holds with 40 ms between three such machines.

The first load of 50 million rows there never ended. After five minutes **all three machines were out of memory**. A load gives every peer a backlog, each young heap grew with its old one, and a middling peer had 315 MiB.
That build also kept the reflection of some 3,000 classes alive, which made the heaps larger still. Now only the largest tenth grow their young heaps, and reflection is dropped at the next full collection. The machines then had 25 to 26 GiB at most.
With 75 peers and 5 million rows, once each, a load left 18.2 GiB against 19.6, and took 176 s against 172.

The second load had that change, and not yet the queries of the dry run. Then all peers were killed and started again, and the machines got 40 ms there and back. They are virtual, with tunnels between them, and their hosts took up to 14% of a machine. Each line is one run, of seed 41027.

| | measured | must |
|---|---|---|
| Loading 50 million rows, with no added distance | 1,120 s. Half of the campuses had entered theirs after 83 s, and nine in ten after 392 s | |
| 100 peers answer again | **94, 99 and 106 s**, at 6.6 to 8.0 s of a core for each | 90 s |
| 5,000 edits a second for 60 s, at once | **Void**: p50 45 s, slowest 81 s. About 4,000 a second were acknowledged, and 2 to 3% of the cores were idle. It drained in under half a minute | slowest 10 s |
| then 3,000 a second for 45 s | **Void**: p50 5.3 s, p99 12.8 s, slowest 23 s, with 3 to 17% idle | |

No query failed. The check of the rows was cut off at 50.9 of 51.4 million, and had printed no difference by then.
**So both answers are no.** 24 such cores are too few for a peak that takes 27 quiet ones, and these runs therefore say nothing of what the distance costs. The older build was not started on these machines.
