# A commit that had waited beat later edits

**Found by** a tester who had not written the code. North regraded while `attach` was stopped, south did so later, and north's grade won.

**Cause.** A commit was stamped when the peer got it.

**Fix.** `attach` says how long it has waited, and the stamp [goes back by so much](../postgres-rows-not-keys.md#a-commits-time).

**Test.** `AttachedTransactionsTest.aCommitThatHasWaitedLosesToALaterOne`, `MergedEditsTest.aTransactionThatHasWaitedCompetesWithItsOwnTimeButBeatsWhatItSaw`.
