# Attach fell behind a hundred commits a second

**Found by** `lab/attach-benchmark`, once [commits were no longer merged](../postgres-rows-not-keys.md#what-whole-commits-cost).

**Cause.** Each commit waited for the peer's disk, and then for PostgreSQL's.

**Fix.** Up to a hundred go in one request, each as a transaction that the peer takes only after the one before (`CommitRun`). So they share both syncs. After a crash the peer may have several that PostgreSQL has not noted, whose edits cannot be made again; `attach` asks for their ids first.

**Test.** `AttachedTransactionsTest.commitsThatHaveWaitedShareTheirSyncs` and `commitsThatGotThroughJustBeforeACrashAreNotMadeAgain`; `MergedEditsTest.aRunEndsAtItsFirstRefusal`.
