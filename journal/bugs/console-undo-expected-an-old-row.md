# Undo was refused on a page that was up to date

**Found by.** The test run of the clients.

**Symptom.** Once another cell of the row had changed, only a reload helped. On the page that says why, a refusal vanished within a second.

**Cause.** A page that looks the same is kept, with its buttons and the row that they expect. It was also compared with what a click had added to it.

**Fix.** The expected row is part of the page, and a load is compared with the last load.

**Test.** `ConsoleUndoTest`.
