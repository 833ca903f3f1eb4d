# A recovery counted and deposited nothing

**Found by** a tester who had not written the code.

**How it showed.** A restored peer's new edits were on its disk alone for as long as it waited for a laptop, with `on_one_disk` 0.

**Cause.** The wipe reset the counts, and deposits waited for the end.

**Fix.** The log that a recovery finds is counted and copied at once. See [the decision](../copies-made-again.md).

**Test.** `KeepersTest.aRestoredPeersEditsAreDepositedWhileItsRecoveryWaits`.
