# What a derived row costs, a fifth time

**Problem.** At the full size a derived row took 1,480 µs, against a limit of 500. **That was not reached, nor approached.** The engine's thread of real peers takes about 5% less, and a hot engine 11% less. Store operations and allocation are as they were.
Rows with many former numbers are a quarter to two fifths cheaper.

## Method

Networks of 12 real peers and 50,000 rows, with the same seed and the first compiler alone, ran side by side on four AMD EPYC cores, so that all builds had the same noise. Other work kept the machine's other cores busy.
Each figure is the engine threads' processor time for a derived row in one run of 25 or 30 s, at 90 to 180 edits a second, against e0363e33 in the same seconds. The first run after each load is full of compiling, and is left out. Its figures lie between −4 and +7%.

## Where the time went

One profile of 24 such peers at 3925fc24, by `perf`:

| | share of the engine's thread |
|---|---|
| stubs for calls through interfaces; searches for a class's interfaces | 7.3%; 1.3% |
| `size`, `get` and `isEmpty` of the JDK's lists | 3.5% |
| the machinery of streams, in over a hundred places | 6.7% |
| calls into the JVM, many for copies of typed arrays | 3.4% |
| RocksDB: puts; gets; scans | 4.7; 3.6; 3.3% |
| the kernel | 10% |
| the dearest method of ours, by itself | 0.6% |

So no change of the source could gain much, and the build was given more to rewrite. The source keeps its lists and streams.

## Each change

| | against e0363e33, in each run | |
|---|---|---|
| **One class for fixed lists, plain streams where one expression filters, maps and ends them, no casts to interfaces in the core, arrays cloned in place** | −5.2, −8.4, −4.8, −5.1%; in other networks −2.2, −3.6, −4.4, −4.2% | Taken. The four parts were not timed apart. Streams fell to 3.4% of the profile |
| That, and each `size` and `get` tests for the class and is inlined (532cfbcb) | −3.1, −5.2% | No better than without |
| The same, not inlined | −2.4, −6.8% | Likewise |
| The first, with a plain stream for all cases, also joined and flattened ones (79f36338) | −4.0, −1.8, −5.9, −7.6%, beside the second four above | Streams fell to 2.2%, but a further 1% is within the noise. It is twice as long, and must offer `parallel`, which the core may not call |
| RocksDB's hint for inserts, by kind of record (1cda2489) | Inserts took 3.9% of the profile, and not 4.4. The thread's time was the same | Not taken. A full memtable was not tried |

`count --peers 24 --rows 20000 --seed 9 --rate 1000 --seconds 5`, with the first compiler, once side by side, for each derived row:

| | µs | puts | gets | scans | bytes allocated | live heap, MiB |
|---|---|---|---|---|---|---|
| e0363e33 | 364 | 8.74 | 2.57 | 1.22 | 47,066 | 143 |
| with the first line above | 324 | 8.74 | 2.57 | 1.22 | 46,855 | 151 |

A list of one element is now two objects, which takes back what streams no longer allocate.

**A wrong guess:** that the stubs' 7% would go with the calls. Testing for the class takes the stub out of nearly every call of a list, and gained nothing. A stub is the first to read its object, so we now think that its samples are misses of the cache, which move to the next reader.

## Not built

| step | reckoning |
|---|---|
| No local step and no reader's entry for a [noted reference](identity-travels.md#cost) | All local steps of arriving rows are 1.0% of the profile, and 0.8 puts are 0.4%. It would also miss a child that refers to a name which its parent never had here |
| One class for fixed and growing lists | It could only spare the same stubs |

## Rows with many former numbers

Each ghost of such a row speaks in each round, and each asked the same questions again.

| change | seed 1 of `nested_ids`, million iterations | eleven new numbers for one student on a triangle, seconds of a core |
|---|---|---|
| before | 171 | 79 |
| A state keeps its entries in an index. A step keeps a placeholder's spellings and a row's former keys. A route is searched by halves. A list of holds reads only a wave's first notices | 104 | 67 |
| A ghost's heir is first looked for among the live rows, a step merges a ghost once, and a row's former selves are one list | 112 | 49 |

Each was run once, and the last line has other changes of that day. `one-database --judge LEDGER --with OTHERS_NAMES --seed 771000 --seeds 120` prints the same with and without the last line.
A step that asks again no longer lists its speaker as a reader a second time, outside the question that covers it. So `FormatsTest`'s specimen has 73 such entries, and not 78.

**The seed's cost depends on its timing far more than on these.** Its script was played with the timings of four other seeds:

| timing | 11 | 12 | 14 | 13 |
|---|---|---|---|---|
| 3925fc24 | 45 | 42 | 43 | over 2 MB sent |
| now | 35 | 32 | 32 | the same. Without that limit it ends right, after 843 |

So a change of timing can still fail that test, and then by the bytes that a ring sends while it settles. No cheaper step cures that. [Earlier pacing](numbers-that-overtake.md) has since cured that timing.

## What is left

- A row needs optimised code, or half as much work. See [what a turn is worth](what-a-turn-is-worth.md).
- The work for a new number still grows with the numbers before it, since all ghosts of a row and of its children speak again. It now grows [with their square](numbers-that-overtake.md#the-nth-number).
