# The last campus

## The questions that one machine cannot answer

At [the full size](full-size.md) one small campus falls behind for good, and with few rows it does not. On one machine the cores are then full, so a profile mostly shows the crowd.

1. Where does the time go at the full size, when each peer can have a core?
2. Why is the last campus last?
3. What is the highest load when cores are not the limit?

The smallest cluster that answers them has six machines with 8 cores and 50 peers each, which is still a crowd, and a seventh for the load.

Its cores turned out to be nearly full at 5,000 edits a second, so twelve further machines answered the third question. All were virtual AMD EPYC machines with tunnels between them. Their hosts took up to a quarter of one machine's cores at times,
and the slowest machine decides a run. So **equal runs differ by a factor of two**. All have seed 41027, 300 peers and 50 million rows.

## Why c295 was last

It has only 459,000 rows, and gets some 140 a second. But it lies on a ring with c001, whose largest course has 2,900 exams there. **Each new exam of a student on that ring ran all the course's other exams again, twice, and they said nothing new.**
With 300,000 rows a course has a dozen exams on a ring, which is why `count` did not show it.

Grades go round a ring one way, and corrections the other. So a new exam meets itself halfway, and whichever half comes first is answered and then taken back. Each half also says something of the course.
`State.looksLike` took four such passing states for news:

| what the course heard | why no mapping can tell | mended in |
|---|---|---|
| It lost one route and kept another | Only the peer's own choice of ids asks that | `State.passingAbroad` |
| A return repeated its `UNIQUE` code, dated by the new exam | A support has brought that insert already | `Seniority.isStated`. Since f1a4f872 `News.repeatsName` also holds most of these back, and no test needs ours |
| A further support had only an echo of the code | It says nothing that the first does not | `Seniority.isEchoOfName` |
| The same, by a route that has not been everywhere | The first support has come through those tables, so they have the row | `Seniority.onlyEchoesName` |

**Method.** Loading 3 million rows into `count` had not ended after four minutes. So we generated the full model, loaded only the 26,000 students who visit c295, saved the stores, and played only their edits. That takes a minute a run.
A line for each wake of over a hundred readers then named the course. It shows only with `--lag`, and only if the filter lets whole sheets through: a first one had most of them refused, and showed c143 alone.

| that replay, for each row at c295 | time | gets | scans | allocated |
|---|---|---|---|---|
| before | 3.6 to 4.0 ms | 54 to 63 | 103 to 118 | 2.3 to 2.7 MB |
| after the first two | 0.36 to 0.37 ms | 3.8 to 4.2 | 2.9 to 3.6 | 81 to 94 kB |

The figures before include the scans of that debugging line. c143 fell from 3.7 to 0.26 s in ten seconds. On the cluster a profile of c295 had 87% of its thread in `Firing.runReaders`, and c149, c229 and c245 were as busy as the hubs until the change.

The third and fourth came from playing every ring of three to six campuses with and without ids. `CourseOnARingTest` keeps seven: a new exam beside 300 read 9,500 records, and now some 400. The fourth appeared when f1a4f872 broke a tie between two routes otherwise.

**Wrong guesses:** deleted exams, the backlog itself, the first compiler and the small heap. None was the cause.

**What is left.** The invariant is kept case by case. A parent that really changes for a moment still runs all its children, and again when that is taken back. Three further seeds with 60 campuses woke no course in more than four transactions, fan-outs included.
A general cure would let children share one reading of their parent, and run them only if that differs. It was not built.

## Who gets the cores

With that mended, the start of a peak is the tail. c001's thread ran for 25% of the time and queued for 64%, while its own compiler ran for 28%. Linux divides a session's claim among its threads, and the claim ended at 30% of a core,
so a hub's engine had less than a middling peer's. All 300 peers also began to optimise at once, so that none had finished when the load came. cad73c92 changed these together, and **the gain of each is not known**:

- Peers are ranked by the size of their stores, and by neighbours only while those are small.
- The largest are optimised while the crowd starts, one for every four cores, and hubs too are optimised on request. The others follow in turn. One whose thread runs for 40% of the time waits for nobody.
- The claim grows up to 70% of a core, and compactions run with the lowest priority.
- Memtables and the cache grow with the store, up to four times. The young heap grows with the old one.

Each run began on a copy of one loaded network, some 25 s after its peers answered. All are of format 15, so they lack what 83a2072b and its neighbours take off a row.

| six machines, 5,000 edits a second | s | acknowledged, p99 | shown from when due: p50; p99; slowest | |
|---|---|---|---|---|
| 7673e4d9 | 90 | never | 40 s; never; never | void |
| with the course mended | 90 | 35 s | 3.5; 38; 44 s | void |
| | 40 | 42 s | 19; 46; 53 s | void, with profilers |
| and with cad73c92 | 60 | 2.1 s | 2.2; 14; 33 s | void |
| | 40 | 11 s | 11; 28; 36 s | void, with profilers |
| | 60 | 3.6 s | 9.1; 26; 36 s | void; one host took many cores |
| and with twice the heap at hubs | 60 | 34 s | 9.8; 43; 59 s | void, beside the load of the twelve machines. Not taken |
| **a second run, without a restart:** course mended | 60 | 0.57 s | 0.92; 3.1; 5.0 s | valid; rows not checked |
| the same with cad73c92 and twice the heap | 600 | 0.90 s | 1.4; 4.9; 12.8 s | void. None of 60.8 million rows differed |

Starting 50 peers took 51 to 59 s before, and 55 to 66 s after. After the ten minutes they had 13.4 to 14.1 GiB, which is at the limit of 28 for a hundred.

| cores of one machine's 8, in those runs | engines | compactions | optimising compiler | collector | copy for SQL | idle |
|---|---|---|---|---|---|---|
| course mended, seconds 25 to 55 | 4.0 to 4.6 | 0.5 to 0.7 | 0.3 to 0.5 | 0.2 to 0.35 | 0.2 | 0.4 to 1.5 |
| with cad73c92, seconds 25 to 50 | 3.9 to 4.8 | 0.3 to 0.5 | 0.1 to 0.2 | 0.15 to 0.3 | 0.2 to 0.3 | 0.6 to 2.2 |

c000's thread ran for 40% of the time and queued for 48% before; after, it ran for 66% and queued for 22%.

## The highest load

Twelve machines with 25 peers each are no crowd, so their larger peers have the JVM's own rules. cad73c92 loaded in 556 s: half of the campuses had entered their rows after 39 s, 90% after 106 s, and c000 after 549 s. Then came runs of a minute, one after another.

| edits a second | acknowledged, p99 | shown from when due: p50; p99; slowest | each origin's slowest: half; 90% | c000's thread runs |
|---|---|---|---|---|
| 5,000, straight after the load | 1.7 s | 0.50; 7.0; 8.8 s | 2.0; 5.5 s | 47 to 65% |
| **7,500** | 0.62 s | 0.81; 3.6; **5.5 s** | 2.0; 3.6 s | 66 to 74% |
| 10,000 | 7.4 s | 1.6; 9.5; 14 s, void | 3.0; 4.5 s | 74 to 78% |
| 10,000, with three times the heap at the five largest | 3.9 s | 2.4; 14; 20 s, void | 7.9; 13 s | 80% |

After the four, none of 56.3 million rows differed. At 10,000 most machines had a fifth to two fifths of their cores idle, and waited for the disk for 2% of the time. The last origins were c001 and c000. Their threads also queued for a tenth of the time, and stood as long for the collector.
The larger heap halved the latter, but the run was worse, so it was not taken.

## What stands in the way

1. **The one thread of the two largest campuses**, at about 9,000 edits a second on these cores. 25,000 needs several threads for one campus. c000's time, in format 15: its own commits 22%, their speakers in later turns 18%, neighbours' messages 30%, and making frames 9%.
   RocksDB's reads are 39% of it, across all of those. Each seek visits every level, and the store is 25 times its cache.
2. **A peak straight after a start** left 5 to 19% of the six machines idle, against 9 to 25% in a warm run, and that was too little. A cold profile shows no one cause: page faults are 2 to 4%, and linking calls up to 7%.
3. **Compactions took twice as much in the first run after a load** as in the second. Compacting at rest was not built: it would write much of each store again, just when a peak may come. The machines' own disks were never the limit, so they say nothing of one shared disk.

Writing a batch while the next turn runs was not built either. In two samples of c000's long turns, syncs were under 1% and about 3% of the time.
