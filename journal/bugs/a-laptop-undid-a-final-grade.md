# A laptop undid a final grade

**Found by** a tester who had not written the code. An undo changed an exam in which the same laptop's update was a 403.

**Cause.** Whatever took a laptop's own word back was allowed without a look at the row.

**Fix.** The laptop checks the rows before and after an undo, as for a person (`UndoEffects`), and refuses one whose row has left it. The campus checks undos and deletes in rows that the laptop has entered. What the campus has refused can always be undone.

**Test.** `RowsThatHaveLeftTest.notByAnUndo` and `notIfItHasEnteredThatRow`.
