# The echo of a resit replaced the grade of the first attempt

**Found by** the test run that played a term on schemas that differ.

**How it showed.** South keeps a row for each attempt, and north one for each student and course. South entered a 3, then a 7 for the second attempt, and showed 7 for both.

**Cause.** The way out drops a key column and the way back fills it, so the echo lands in another row, where no better copy stands against it.

**Fix.** `Lineage` counts a rule that gathers rows on a cycle as one that translates their keys. Rows and values then do not go back to where their origin can only have come through. `check` names the dropped column.

**What failed.** This also stopped a closure that two peers compute between them. A rule that joins a row with many, or with its like, is now taken for recursion.

**Cost.** Status names a stop on such a cycle. A correction of the gathered row goes to the attempt that the way back names.

**Tests.** `4-a-resit-comes-home-in-no-other-attempt`, `4-a-closure-over-two-peers-is-no-echo`.
