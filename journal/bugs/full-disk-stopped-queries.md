# A full disk stopped all queries

**Found by.** The tester of backups

**How it showed.** Every query was a 503, although the manual says that they are answered.

**Cause.** The SQL copy is written lazily, and a query waited for steps that there was no room to write.

**Fix.** Such a query runs on the copy as it is, with the unwritten steps laid over it. That covers about 16,000 rows, and no export.

**Test.** `OverlappingCommandsTest.aPeerWithAFullDiskAnswersQueriesAndTakesUpAChangeOnceThereIsRoom`

**With not one block left** the query still failed, with "disk I/O error". After a failed write the copy closes all its connections, SQLite deletes the index of its log with the last, and a reader
has to make that again. On a full disk one connection now stays open. Other failures still close all, so that the log is read afresh. Test: `aPeerAnswersQueriesWithNotOneBlockLeft`.

**Still open.** The tester's own case, a disk of 24 MiB that a neighbour's rows fill, refused every query in one run of four, both before and after that last fix: "the tables cannot be brought up to date". So
either more was unwritten than the overlay covers, or the copy was being made again. That was not traced, and has no test.
