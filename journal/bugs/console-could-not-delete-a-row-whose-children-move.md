# The console could not delete a row whose children move

**Found by.** The test run of the clients.

**Symptom.** Deleting a room moves its slots to room 0, and their seats follow. The console said each time that rows had changed meanwhile.

**Cause.** A regression. A delete now names all rows that it may reach, but the console followed only `ON DELETE CASCADE` to find them.

**Fix.** It also follows `ON UPDATE` from children that are emptied or set to their default.

**Test.** `ConsoleEditorTest`.
