# A third move left the second mover behind

**Open.** Its fix, e533dc79, was taken out again: see below.

**Found by** a generator of moves on four keys. It needs no outage, and 518cc288 got it right.

**How it showed.** A host gave an exam to another student, and then moved it to another course. A second host moved it back to its first course. The first host kept the second course for good, and home named a stopped mapping.

**Cause.** Home stores the exam under its first key. A correction that gives one part of that key again was left out of the row that it shows, so the copies did not rest on it. The first host's earlier move then seemed later than the key, and moved the exam again.

**Fix.** Such a part stays a correction in the row that shows (`CorrectedKey.speak`), as it did for a reference.

**Test.** [The story](regressions/4-a-third-campus-takes-back-the-second-of-two-moves.scenario).

**Why it was taken out.** With it, [the merged exam that goes back and forth](a-merged-exam-follows-a-corrected-number-and-goes-back.md) sent 2.23 MB, where `SimulationTest` allows 2. Without it, that case passed the limit of work instead, until
two trims of a row's cost (a250964b, 312a5872) were taken out too. It then sent 1.62 MB. So that case is at both limits, and any change of timing can fail it until its cause is cured.
With the fix, without the trims, and with answers counted as huge from 2 kB on, it sent 1.41 MB. There was no time to run all tests with that.
