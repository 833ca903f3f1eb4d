# Half an undo deleted a row

**Found by** a tester who had not written the code. A clerk who may not delete gave an exam another key, and undid that in the new row alone.

**Cause.** The check took the moved row for her own insert.

**Fix.** An undo is judged by the rows before and after, with the two events of a new key as one (`UndoEffects`). A row that goes must have been born in the undone transaction, or she needs the right to delete.

**Test.** `RightsToWriteTest.halfAnUndoOfANewKeyDeletesNothing`.
