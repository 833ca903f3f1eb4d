# An exam came home as a second exam through tables of equivalents

**Found by** the test run of plain use.

**How it showed.** North's L101 and L101E are both LAW1 at south, which is L101 at north. One exam in L101E became two. A decimal key that was rounded on the way out came home twice as well.

**Cause.** Only a cycle that computes keys by expressions stopped its echoes. A key from a look-up table, or one that its column rounds, counted as copied.

**Fix.** `Lineage` also finds the rules that translate a key. On a cycle they add to the depth, and the cycle's rules get `Rule.echoes`. `check` names such cycles.

**What failed.** Stopping the existence was not enough. If the student also had an exam in L101, the echo of the other grade replaced that one. So on such cycles, computed ones too, a value no longer
goes back to a column that its origin can only have come through (`Carriers.stopped`).

**Cost.** Status names a stop also where the two tables agree. A correction under the translated key reaches only the row that the way back names.

**Test.** `4-an-echo-through-tables-of-equivalents`.
