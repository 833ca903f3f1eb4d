# A full disk stopped all queries

**Found by.** The tester of backups

**How it showed.** Every query was a 503, although the manual says that they are answered.

**Cause.** The SQL copy is written lazily, and a query waited for steps that there was no room to write.

**Fix.** Such a query runs on the copy as it is, with the unwritten steps laid over it. That covers about 16,000 rows, and no export.

**Test.** `OverlappingCommandsTest.aPeerWithAFullDiskAnswersQueriesAndTakesUpAChangeOnceThereIsRoom`
