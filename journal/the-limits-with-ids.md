# Where the time goes with ids, outages and backlogs

## The questions, written before the runs

One machine with 32 cores is full at the plain peak, so every harder week collapses there, and a profile shows only the queue for a core.

1. With cores to spare, where does the surrogate week's time go on 300 peers, and what are its turns of up to 52 s? Twenty-four peers do not show them.
2. After the first cures, where do the surrogate week, a frozen third and 5% offline spend their time?
3. After the changes, which of the musts hold with 50 million rows, and where are the new limits?

The smallest cluster for the first has five machines with 8 cores and 60 peers each, and a sixth for the driver. A third needs six machines. The last question has eleven, as the study with which it is compared.
They are virtual AMD EPYC machines, whose traffic goes through tunnels that use their cores. Times are from when an edit was due.

The limits are those of [the earlier tables](where-the-time-goes.md#the-limits-and-how-they-are-counted): 8 to 140 ms for an edit, and 96 µs for a derived row, which is under two cores at the peak.

## Before: fe4aa5a3

The plain week had not changed since 518cc288. With 300 peers, 2 million rows, seed 71955 and 5,000 edits a second for 40 s, alternately on 32 quiet cores, no row differed:

| | 518cc288 | fe4aa5a3 |
|---|---|---|
| p99 from the answer, s | 1.56, 1.58, 2.41 | 1.75, 1.92, 2.02 |
| µs a derived row | 1,287, 1,236, 1,196 | 1,316, 1,256, 1,206 |

The surrogate week had 300 peers, 2 million rows and seed 5273. Each column is one run of 40 s, whose rows were not checked. The shares are of 30 s, while three peers of each machine were sampled.

| | fe4aa5a3, five machines, 1,000 edits a second | the same, 5,000 | ff726843, six machines, 2,500 |
|---|---|---|---|
| an edit: typical; slowest 1%; slowest | 0.49; 3.9; 8.9 s | about 50 s; never; never | 2.5; 20; 38 s |
| each origin's slowest edit: half; nine in ten | 0.44; 1.5 s | 54; 74 s | |
| cores of the engines | 14 | 20 | 26 |
| idle cores of a machine's 8 | 2.2 to 3.2 | none at c000's | 0.6 to 2.8 |
| taken by a machine's host | up to 0.8 | | up to 0.1 |
| engines: computing; on disk; queued for a core | 3 to 6%; under 1%; 1 to 5% | 4 to 8%; under 1%; 1 to 35% | |
| c000's thread: computing; idle | 44%; 43% | | 80%; 0% |
| speakers, of the engines' samples in Java | 65% | 83% | |
| speakers that a changed row woke again | 40% | 60% | 53% at c000, 37% elsewhere |
| why the last were last | waves of two small campuses, which circled | c000's machine was full, and its window closed | c000 and c004 were never idle. One undo of real ids waited for 38 s |

**The turns of 52 s are mostly a queue for a core.** One of 31 s had 1.2 s on a core and 26 s in the queue. `Standing` gives a peer a claim by its use of the processor, so a small peer with a backlog on a full machine stays at the back: it got 4% of a core where the others got 18%.
We left that alone. On a full machine somebody must wait, and [a flatter rule](what-a-turn-is-worth.md#the-tick) had made the hubs wait instead.

So the choice was to make a row with ids cheaper, above all in the speakers that run again, and to stop waves from circling.

The plain week had 3 million rows and seed 6112, at ff726843, which has no cure for outages, on six machines at 5,000 edits a second. No row differed after both runs.

| | 5% offline, 50 s | two machines frozen for 20 s, with the audit |
|---|---|---|
| an edit: typical; slowest 1%; slowest | 0.78; 5.6; 8.8 s | 31; 65; 72 s |
| idle cores of a machine's 8 | 1.3 to 2.3 | none at the two, and about one at the others |
| of the engines' samples: rows; deciding what may show; pages of notices | 48%; 7%; 6% | 49%; 15%; 18% |
| why the last were last | the first second | the thawed machines were full until the load ended |

## Each change by itself

A quarter of the week: 75 peers and the driver on 8 quiet cores, with four builds side by side on one machine, which changed cores from run to run. Each run of 30 s came straight after a start, and no row differed after any.
The time of a row includes what idle cores spend on optimising, and a shorter turn is spent on more turns, so these figures understate what a full machine gains. The pages of the changes have their counts.

| surrogate, 500,000 rows, seed 8101, 300 edits a second | µs a row of the load, once | µs a row of the runs | p99, s |
|---|---|---|---|
| f0c9000d | 1,454 | 3,550, 3,759, 4,050 | 2.5, 4.2, 4.0 |
| 6b64c763: one listing and one scan for an id's spellings | 1,239 | 3,208, 3,343, 3,715 | 1.8, 3.4, 4.0 |
| 4321b4e4: a parent's values go by one route, and a blank is no news | 1,125 | 3,138, 3,375, **9,181** | 1.8, 2.9, **never** |
| 650503eb: real ids are drafted | 1,145 | 3,251, 3,225, **8,292** | 1.8, 3.2, **never** |

In both third runs the edits of one campus had not shown 30 s after the load. They had by the check.

| plain, 1.5 million rows, seed 8102, 1,000 edits a second | µs a row of the load, once | µs a row of the runs | p99, s |
|---|---|---|---|
| a9cbf77d | 392 | 1,547, 1,569, 1,559 | 1.4, 1.2, 1.8 |
| f0c9000d: filtered scans, and a cache and a heap that grow | 407 | 1,548, 1,554, 1,600 | 1.4, 1.3, 3.1 |
| 910b5679: the changes of the table above | 377 | 1,525, 1,530, 1,553 | 1.2, 1.2, 1.5 |
| 079e35b9: one class for lists, and one for streams | 373 | 1,542, 1,531, 1,497 | 1.2, 1.1, 1.7 |

### A rehearsal with nested ids, which lost

A crowd compiles and optimises what its rehearsal has run, and that has no row whose id is invented from other ids. We expected a tenth from giving two of its six campuses such ids. The branch `wip/rehearse-nested-ids` (752acc34) has that.

| by the same method, with 500,000 rows | a9cbf77d | with nested ids |
|---|---|---|
| surrogate: µs a row of the load, once | 1,550 | 1,300 |
| surrogate: µs a row of the runs | 3,609, 3,798, 4,245 | 3,570, 3,678, 4,163 |
| plain: µs a row of the runs | 1,367, 1,394, 1,346 | 1,408, 1,358, 1,350 |
| all peers answer after, s | 72 to 78 | 80 to 86 |

Two percent of a run do not pay for a tenth more at each start, which has a must of its own.

Compiled code that processes share is still not to be had. Our channels have no JDK after 25, and conda-forge's only GraalVM is 23.0, inside its GraalPy.

## Midway: 6be6a564

300 peers on 32 quiet cores, straight after a start. Each line is one run.

| week | edits a second | typical; slowest 1%; slowest, s | µs a row | idle cores | c000's thread: computing; on disk; queued; idle |
|---|---|---|---|---|---|
| plain, 3 million rows, seed 8103 | 5,000 | 0.64; 1.6; 2.3 | 1,292 | 5.0 | 44; 0; 10; 42% |
| | 7,500 | 1.6; 2.9; 4.3 | 997 | 2.1 | 54; 0; 15; 18% |
| | 10,000 | 3.5; 23; 25: **void** | 878 | 3.2 | 48; 0; 14; 32% |
| 5% offline and a hub killed | 5,000 | 1.1; 4.8; 6.8 | | 2.7 | 32; 0; 9; 57% |
| a third frozen for 20 s, with the audit | 5,000 | 18; 44; 50, which is 35 after the thaw: **void** | 1,566 | 2.9 | 35; 1; 9; 50% |
| surrogate, 2 million rows, seed 8104 | 2,000 | 0.48; 2.0; 3.4 | 2,562 | 7.2 | 54; 4; 5; 35% |
| | 3,500 | 14; never; never: **void** | 4,754 | 5.1 | 78; 0; 11; 2% |

No row of the plain week differed. The last run gave up with edits that were unanswered or on their way, and the check straight after it found 77,975 differences. It was not repeated at rest.

## Nearly all changes, against fe4aa5a3

By the method of the quarter week, at e3814889. It has the cure of the two runs that never ended, whose seed is the second line. No row differed.

| surrogate, 300 edits a second | µs a row of the load, once | µs a row of the runs | engines, s of a core | p99, s |
|---|---|---|---|---|
| fe4aa5a3, seed 8109 | 979 | 3,291, 3,434, 3,596 | 125, 131, 139 | 2.1, 2.8, 2.4 |
| e3814889, seed 8101 | 659 | 2,292, 2,419, 2,887 | 79, 88, 105 | 1.1, 1.2, 1.9 |
| e3814889, seed 8109 | 656 | 2,254, 2,510, 2,458 | 82, 90, 90 | 1.0, 1.3, 1.1 |
| e3814889, seed 8110 | 668 | 2,241, 2,298, 2,404 | 86, 88, 98 | 1.5, 1.3, 2.0 |

| 12 peers on 8 quiet cores | fe4aa5a3 | e3814889 |
|---|---|---|
| `--resolve 40000` with 1.2 million rows, straight after a start: cells a second | 1,525, 1,394, 1,130 | 2,568, 3,271, 2,874 |
| the slowest live edit meanwhile, s | 8.4, 5.4, 3.9 | **15.1, 9.0, 8.0** |
| `--laptop-edits 60000`: absorbed after, one pair | 33.2 s | 27.6 s |

The driver ended with an error in the second backlog on that network, for both builds, so there is only one pair.

**So real ids go twice as fast, and live edits wait twice as long meanwhile.** We guessed that their speakers pile up, and let each such transaction wait for those of the last (`wip/ids-wait`, 14b0ab80).
Side by side on busier cores, the slowest live edit took 12.5, 3.5 and 2.1 s with that, and 11.2, 3.8 and 3.0 s without. So the guess is not shown, and it was not kept. Without it the slowest were other origins' edits, on their way into a campus that resolves.

## Fifty million rows on eleven machines

Seed 8105. Ten machines with 8 cores have 30 peers each, and an eleventh the driver, the largest campus and its laptop. These are single runs at 5439c82c, one after the other. **Their rows were not checked**, since the last never came to rest.
The study's runs of 518cc288 had such a cluster, but other machines, whose hosts took more of their cores. So the difference is not all ours.

| | took; limit | typical; slowest 1%; slowest | c000's thread: computing; on disk; idle | at 518cc288 |
|---|---|---|---|---|
| load | 421 s; 55 s. Half had entered theirs after 31 s, and nine in ten after 85 s | | 73; 0; 11% | 643 s |
| 5,000 edits a second for 120 s, first after the load | | 0.14; 0.56; 1.5 s. The slowest 1% of the first 4 s took 0.92 s | 50; 3; 34% | slowest 13.9 s; in a second run 2.8 s |
| 10,000 for 45 s | | 0.29; 1.1; 1.8 s | | |
| 600,000 placeholders at 2,500 edits a second | | **never** | | slowest 4.6 s |

In the last run one small campus worked on the counts of one row without end, and c002 listed a mapping as stopped.
We blamed [the titles that circled](what-wakes-a-course.md), and **that was wrong**. At bf59c323, which has their cure, the same network was loaded again in 397 s. The peak had 0.26; 1.1; 2.1 s over 45 s, with c000 idle for 22%.
The placeholders then ended as before: nine minutes after their start the peers were not at rest, and 28 campuses listed a mapping as stopped. [That is an open bug](bugs/real-ids-in-bulk-stop-mappings.md). The hosts took 3% of the cores on average, and 44% at the worst.
So the laptop's two million edits, which were to follow, were not run.

## The surrogate week at bf59c323

300 peers, 2 million rows, seed 8111, 32 quiet cores. Each line is one run of 30 s straight after a start, and **each is void**. The peers had 59 to 67 GiB.

| edits a second | typical; slowest 1%; slowest | each origin's slowest: half; nine in ten | µs a row | idle cores | c000's thread: computing; queued; idle | s of a core: engines; compilers | differences |
|---|---|---|---|---|---|---|---|
| 3,000 | 3.9; 25; 32 s | 4.9; 10 s | 2,968 | 4.0 | 65; 11; 17% | 861; 189 | **8** |
| 3,500 | 6.7; 72; 79 s | 7.6; 15 s | 4,680 | 4.3 | 67; 9; 19% | 1,548; 527 | 0 |
| 5,000 | 39 s; never; never | 43; 56 s | 5,492 | 3.0 | 65; 10; 16% | 2,392; 864 | 0 |

The last was c000 in all three. The eight differences were gone at the next check, after a restart and more edits. Their text was not kept, so we do not know whether they were rows or holds.

## What stands in the way

No must has been shown in three runs of three on fresh seeds.

| must | best so far | what stands in the way |
|---|---|---|
| The surrogate week at 5,000 | 2,000 | A row costs twice a plain one. In an overload it still grows, from 2,600 to 5,500 µs with the compilers, and a few origins' waves take a minute. [Entering a course again reruns its exams](what-wakes-a-course.md), and the largest campus has the largest courses |
| 5% offline and a hub killed | 6.8 s, in one run | Two more runs |
| A frozen third | 35 s after the thaw | [The cores are full](what-a-freeze-costs.md) |
| New numbers | not run | |
| A laptop's two million edits | a sixth faster, with 60,000 | [Its campus's one thread](what-a-backlog-costs.md) |
| 5,000 placeholders a second | 2,600 to 3,300 on 12 peers | [An entered parent runs its children's speakers](real-ids-in-bulk.md), and the bug above |
| 700 µs a row | 997 µs at 7,500 edits a second | [The core is only two fifths of a row](sixth-cost-of-a-row.md), and [a turn's fixed cost is flat](a-hubs-slack.md) |
| The largest campus idle for half | 42% with 3 million rows, and 22 to 34% with 50 million | Its speakers run on its one thread |
| 10,000 edits a second | 7,500 on one machine, and 10,000 on eleven | At 878 µs a row, 10,000 need all 32 cores |
