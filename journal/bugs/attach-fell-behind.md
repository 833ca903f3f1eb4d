# Attach fell behind a hundred commits a second

**Found by** `lab/attach-benchmark`, once [commits were no longer merged](../postgres-rows-not-keys.md#what-whole-commits-cost).

**Cause.** Each commit waited for the peer's disk, and then for PostgreSQL's.

**Fix.** Up to a hundred go in one request, each as a transaction that the peer takes only after the one before (`CommitRun`). So they share both syncs. After a crash the peer may have several that PostgreSQL has not noted, whose edits cannot be made again; `attach` asks for their ids first.

With 4,000 rows a second for 10 s, ten in a commit, the last now arrives after 0.4 to 3.2 s, and not after 29 to 67 s. With 1,000 to 1,900 commits of one row it takes 5 to 8 s, where merging took 0.9 s: the peer needs 0.3 ms or more for each transaction. The machine's load was 50 to 100 on 32 cores.

**Test.** `AttachedTransactionsTest.commitsThatHaveWaitedShareTheirSyncs` and `commitsThatGotThroughJustBeforeACrashAreNotMadeAgain`; `MergedEditsTest.aRunEndsAtItsFirstRefusal`.
