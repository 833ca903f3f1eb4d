# A recovery from an outdated bundle failed its engine

**Found by** a tester who had not written the code. North lost its disk, and started from a bundle that lacked one of its columns. Its engine failed again and again with an index out of bounds.

**Cause.** Its log was replayed under a definition older than its entries.

**Fix.** The neighbours that have seen the later edition do not link with it, and its status names them: see [the account](a-recovery-from-an-outdated-bundle-lost-a-grade.md).

**Test.** `OutdatedFoldersTest.anEmptyDiskWaitsUntilItsFolderIsUpToDate`.
