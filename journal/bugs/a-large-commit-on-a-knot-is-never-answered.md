# A large commit on a knot is never answered (open)

**Found by.** The simulator.

**Symptom.** Under a mapping within a peer that invents ids on a cycle, a commit has no answer after two minutes, under 5 of 20 delays. The case passes at d496f29 and fails at fc44f179, so it is a regression.

**Cause.** Not found. The commit runs as a job, since the simulator makes the limit for that tiny; a real peer does so from 2,000 edits. The wait of four seconds for a hidden transaction was suspected, but has its timer.

**Fix.** None has been tried.

**Test.** `OpenCasesTest`, expected to fail.
