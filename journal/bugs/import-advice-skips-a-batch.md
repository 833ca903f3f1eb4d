# The advice after a broken upsert skipped a batch

**Found by.** The test run of SQL and files.

**Symptom.** It said to go on after the batch if its first row was there. With `--upsert` it always was.

**Cause.** Only a row that the batch adds can tell whether that was committed.

**Fix.** An upsert is sent again from its first line, unless a row of it gets a new id, which is then the one to look for. Also, after a lost answer only a 409 now counts as a refusal: other errors come before the peer looks for the first try.

**Test.** `ImportChecksTest`.
