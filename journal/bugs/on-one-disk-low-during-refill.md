# `on_one_disk` left out new edits during a refill

**Found by.** The test run of power cuts and starts

**How it showed.** It said 297, and a lost disk took 494 transactions.

**Cause.** It was the greater of two counts of different transactions.

**Fix.** Both are ranges of positions in the log, and the count is the size of their union.

**Test.** `KeepersTest.newEditsCountOnTopOfThoseThatANeighbourHasLost`
