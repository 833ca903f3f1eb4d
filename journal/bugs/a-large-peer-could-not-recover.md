# A large peer could not recover a lost disk

**Found by** the test runs of large loads and of disks. With 800,000 derived rows, or 500 MB of long texts, the peer or its healthy neighbour ran out of memory at every start.

**Invariant.** Every page has a bound in bytes.

**Cause.** A supply's rows were pending under one carrier, so the first decision admitted them all, ahead of the walk that was meant to. Several other bounds counted rows whatever their size: the cache, the replay of the log,
the pages for the SQLite copy, that copy's queue, and the chunks in which a store is cleared.

**Fix.** A supply's rows are not listed, and decisions open nothing until the walk begins. The other bounds go by bytes or by `Weights`.

**Cost.** None measured.

**Test.** `LargeStepsTest.aLostDiskShowsItsRowsAPageAtATime`.
