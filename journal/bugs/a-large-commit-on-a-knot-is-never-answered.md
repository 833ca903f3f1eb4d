# A large commit on a knot is answered late (open)

**Found by** the simulator. Under a mapping within a peer that invents ids on a cycle, a commit has no answer after two virtual minutes, under 5 of 20 delays. The case passes at d496f29 and fails at fc44f179.

**Wrong guesses.** That the job loops, or begins again for ever. It begins again once, and has then done 26,763 slices when time runs out. The wait of four seconds for a hidden transaction has its timer.

**Cause.** It is no hang, but [the cost of a knot](a-knot-within-a-peer-takes-minutes.md), in slices that the simulator has made tiny. With no limit on time, the five seeds from 0 pass, three of which failed.
On real peers the same commit, filled up to 2,002 edits, was answered after 10.0 and 9.1 s, on a machine with a load average of 200 on 32 cores. It is refused, for a key that would be NULL.

**Why d496f29 passes.** It never runs the knot. It refuses the commit beforehand, for a missing parent that a mapping within the peer would derive. Since ba2b5a3a such a parent is looked for after the run, which valid edits need.
With that early refusal taken out, d496f29 fails the case too. Two variants that get past it take 5,904 and 5,710 slices there, and 5,965 and 5,697 now. So the knot costs what it did, and the size of the commit only decides whether that is spent in slices or in one turn.

**Not done.** Slices that grow with a job's age would pass the case. They would only lengthen a real peer's turns, and leave the cost as it is.

**Test.** `OpenCasesTest`, expected to fail.
