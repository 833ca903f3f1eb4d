# Salvaged rows that refer to placeholders cannot be imported (open)

**Found by.** The tester of the operator's tools

**How it showed.** The new peer has other placeholders for the same courses, so the file of exams is refused whole.

**Cause.** A placeholder's name depends on the peer's, and nothing translates it.

**Fix.** None yet. The import would have to look each one up by its parent's `UNIQUE` values in another file. Meanwhile, fill the ids in both files.

**Test.** `SalvageTest.anOwnRowThatRefersToAPlaceholderIsImportedIntoANewPeer`, expected to fail
