# Clients named a row by its key and values

**Found by** a tester who had not written the code.

**Seen.** A clerk graded Ada's exam in an open transaction of the shell. Ada's number passed to Bob, whose exam had no grade either, and the `COMMIT` gave him the 9. The console's dialog and a batch of `import --upsert` had the same gap, and so had a new exam's reference.

**Cause.** An `expect` stated a key and some values, which two exams can share.

**Fix.** `POST /v1/births` tells which row has a key, and an `expect` can name that birth. `SeenRows` does so for the shell and the import, also for the parents that an edit refers to, and the console asks when its dialog opens. The shell runs its statements again, and refuses a person's `COMMIT` that would then reach the key's new owner.

`keys_as_of` was considered first, since it is there already. But a peer keeps only 1,000 steps and cannot look into a large one, so a clerk at a busy peer would have been refused at random. The copy for SQL has no births, so they are asked for just after the query. A statement outside `BEGIN` is run again after that. Within `BEGIN`, a number that passes on in those few milliseconds is still missed.  The first fix left out references to a `UNIQUE` column, and a tester gave Bob an exam that way.

It costs one request for each 500 rows of a person's open transaction, of a statement with a subquery, and of an upsert. A single statement with a subquery is run twice.

**Test.** `SeenRowsTest`, `ConsoleFollowsRowsTest.anEditIsNotSavedToAnotherRowWithTheSameKeyAndValues`.
