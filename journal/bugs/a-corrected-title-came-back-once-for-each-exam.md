# A corrected title came back once for each exam

**Found by** the test of a title with 1,100 exams, which did not end in nine minutes.

**Cause.** A parent's patch goes home as a patch of each child. Home sent each of those back to the parent, as if it had been typed in that child, and the host joined each with all children again.

**Fix.** The rule that takes a child's patch to its parent leaves out those of its target's own making. With 400 exams the scenario took 25 seconds, and takes 6, most of which is the start of the JVM. With 1,100 it takes 7.

**Test.** `LateWayBackTest.aTitleWithMoreExamsThanAreLoggedWithIt`.
