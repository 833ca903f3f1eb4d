# Of two peers on one snapshot, one never noticed

**Found by** a tester who had not written the code.

**How it showed.** Its later transactions were taken back from a healthy peer that kept their deposits.

**Cause.** Only a direct neighbour could know better, and that had forgotten too.

**Fix.** Before a recovery speaks, it shows each neighbour the last seal of its own that the others have had (`SealChecks`). The first try passed in the simulator and failed on processes, which hang up when they begin to recover. So the answer is awaited across connections.

**Test.** `TwoHistoriesTest`.
