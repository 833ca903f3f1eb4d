# Salvaged rows that refer to placeholders could not be imported

**Found by.** The test run of the operator's tools.

**How it showed.** The new peer has other placeholders for the same courses, so the file of exams was refused whole.

**Cause.** A placeholder's name depends on the peer's. Importing the courses binds the old names to the new ones by their `UNIQUE` codes, but an upsert did not follow that in a foreign key.

**Wrong guess.** That the import would have to look each placeholder up in its parent's file.

**Fix.** [Another bug's](upsert-refused-a-filled-reference.md). Import the parents first, and both with `--upsert`.

**Test.** `SalvageTest.anOwnRowThatRefersToAPlaceholderIsImportedIntoANewPeer`.
