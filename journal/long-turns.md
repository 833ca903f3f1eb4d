# Finding out why a turn is long

**Problem.** Grading week at the full size was void in some runs and not in others, once with a stall of 46 s. A hub's turns, compactions and the saving of the copy for SQL were suspects,
and a peer could not say which it had met. [The full size](full-size.md) has what the log then showed.

## Options

| way | |
|---|---|
| The engine times its phases | The core reads no clock, and a seed must repeat a run. It would also name only the phases that somebody had thought of. Not built |
| The JDK's flight recorder in every peer | A recording for each of 300 processes, which somebody must start and then read. Not built |
| **The driver times the turn, and a second thread looks at the stack of one that lasts** | Taken (650a8cf2). It needs no line in the core, and names the part of the turn and the call of the store |

A turn counts from when it was due, since on a full machine a thread also waits before it begins. The scheduler's times for the thread tell work from waiting for a core.

**What it costs.** On twelve peers with the first compiler and 5 million rows, at 600 edits a second: 0.5% of the engine's thread for reading the scheduler's times before each turn, 0.3% for the collector's, and 0.2% of the process for the second thread.
That thread sleeps while the peer has no turns. No switch turns it off: the stalls that matter are those that nobody expected.

## What it showed on twelve peers

Five million rows, on eight cores that other work kept full. Each is one run, straight after a start.

| edits a second, compilers | long turns | their seconds: late, work, sync | of those: on a core, waiting for one, collector | the slowest edit |
|---|---|---|---|---|
| 600, the first alone | 40 | 0, 13, 0 | 6, 6, 1 | 3.8 s |
| 600, both | 151 | 2, 81, 1 | 31, 42, 8 | 15.7 s, void |

In both the three longest turns came in the first seven seconds, and none waited for the disk. In the second run the optimising compilers took 197 s of processor time, and the engines 162.
So with few peers the long turns are cold code and full cores. Compactions and savings did not show.
