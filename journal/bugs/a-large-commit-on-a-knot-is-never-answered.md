# A large commit on a knot is answered late (open)

**Found by** the simulator. Under a mapping within a peer that invents ids on a cycle, a commit has no answer after two virtual minutes, under 5 of 20 delays. The case passes at d496f29 and fails at fc44f179.

**Wrong guesses.** That the job loops, or begins again for ever. It begins again once, and has then done 26,763 slices when time runs out. The wait of four seconds for a hidden transaction has its timer.

**Cause.** It is no hang, but [the cost of a knot](a-knot-within-a-peer-takes-minutes.md), in slices that the simulator has made tiny. With no limit on time, the five seeds from 0 pass, three of which failed.
On real peers the same commit, filled up to 2,002 edits, was answered after 10.0 and 9.1 s, on a machine with a load average of 200 on 32 cores. It is refused, for a key that would be NULL.

**Not done.** Slices that grow with a job's age would pass the case. They would only lengthen a real peer's turns, and leave the cost as it is. Why the knot costs more than at d496f29 was not traced.

**Test.** `OpenCasesTest`, expected to fail.
