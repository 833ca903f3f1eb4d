# A full disk stopped all queries

**Found by.** The test run of backups

**How it showed.** Every query was a 503, although the manual says that they are answered.

**Cause.** The SQL copy is written lazily, and a query waited for steps that there was no room to write.

**Fix.** Such a query runs on the copy as it is, with the unwritten steps laid over it. That covers about 16,000 rows, and no export.

**Test.** `OverlappingCommandsTest.aPeerWithAFullDiskAnswersQueriesAndTakesUpAChangeOnceThereIsRoom`

**With not one block left** the query still failed, with "disk I/O error". After a failed write the copy closes all its connections, SQLite deletes the index of its log with the last, and a reader
has to make that again. On a full disk one connection now stays open. Other failures still close all, so that the log is read afresh. Test: `aPeerAnswersQueriesWithNotOneBlockLeft`.

**With room for a commit and none for its checkpoint** the copy was thrown away. The checkpoint was part of the commit, so the follower took a step for unwritten that the file showed, found the file at
another step than it expected, and began to make it again, with no room and no engine. The checkpoint is now a call of its own. Test: `FollowerTest.itIsKeptIfTheDiskHasRoomForACommitAndNoneForItsCheckpoint`.

That is the likely cause of the test run's own case, a disk of 24 MiB that a neighbour's rows fill, which had refused every query in one run of four with the same message. It needs 8 MiB of log within the ten seconds between
two syncs. On a crowded machine the case passed 23 times in 23 before the fix, with disks of 22 to 40 MiB. A wrong guess: that a store which opens again leaves the copy without the steps to lay over it.
