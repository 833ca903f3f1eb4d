# What waits stays in memory (open)

**Found by** reading the code. No run has died of it.

**Cause.** `Docket` has a `Pending` in the heap for each transaction that waits. Its rows and its notices go to disk, but not that record, and all that has waited for one peer is decided in one step.

**Fix.** None was tried. Decisions would have to read their members from the store, and go in pieces.

**Test.** `FlatCostsOfWaitingTest.whatWaitsTakesBoundedMemory`, expected to fail.
