# A knot within one peer is answered after minutes (open)

**Found by** the simulator: seed 960084 with `expressions,cycles,self_mappings,uniques` left a transaction unanswered.

**Cause.** It is no hang. Three mappings within one peer invent keys from each other's, and the seed gives large work one row to a slice. With no time limit the edit is answered after 637 virtual seconds, and every checker passes.
The cost is that of [knots](../knots.md). No cure was tried.

Seed 715000109 ends at the limit of 2 MB for a whole case. It loses disks dozens of times, and hardly shrinks. No checker objects before that, and it was not traced further.

**Test.** `OpenCasesTest.aKnotWithinAPeerIsAnsweredInTime`, which is expected to fail.
