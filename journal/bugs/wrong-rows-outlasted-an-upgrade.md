# Wrong rows outlasted an upgrade

**Found by** reading.

**How it showed.** A row that an earlier release had derived wrongly stayed so until its next edit.

**Cause.** Formats 10 and 11 are opened in place, with what their speakers have said.

**Fix.** `Restepping` folds every row again as the store opens, and then steps every speaker, 2,000 in a wave. One wave for all, as for an edition, would keep all keys in the heap.

**Test.** `WrongRowsTest`.
