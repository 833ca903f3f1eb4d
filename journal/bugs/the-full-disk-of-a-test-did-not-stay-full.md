# The full disk of a test did not always stay full

**Found by.** One run of all tests, in which `apply` succeeded at a peer whose disk had been filled.

**Cause, as read.** A peer that takes up a change closes its files, and may delete some. Whether that leaves room to open the store again depends on what it had written by then. The peer did right.

**Fix.** `LoopDisk.keepFull` gives each file a second name, syncs and fills again, before the change. The assertions are as they were.

**Found on the way.** The first filling leaves two blocks. When the stricter one came before the test's query, [that failed](full-disk-stopped-queries.md).

**Test.** `OverlappingCommandsTest.aPeerWithAFullDiskAnswersQueriesAndTakesUpAChangeOnceThereIsRoom`.
