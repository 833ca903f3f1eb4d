# Compactions starved beside long queries

**Found by** a tester who had not written the code. It was a regression, from cad73c92.

**How it showed.** While reports kept a small machine's cores busy, a load made grades wait 11 to 16 s for their answers. At ddbad5c7 the slowest took 0.8 s.

**Cause.** Compactions ran with a niceness of 19, and so got a seventieth of a query's share. With 20 files in its first level, RocksDB slows all writes down.

**Fix.** They have the priority of the process again. The lower one had come with three other changes for a crowd of peers, and [its own gain was never measured](../the-last-campus.md).

**Test.** `RocksStoreTest.compactionsRunWithThePriorityOfTheProcess`.
