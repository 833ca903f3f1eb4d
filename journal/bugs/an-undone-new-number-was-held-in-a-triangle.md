# An undone new number was held in a triangle

**Found by** a tester who had not written the code.

**How it showed.** Two campuses with ids held the undo for good.

**Cause.** The student's copy by the longer route still had the new number, so the old one started another row.

**Fix.** `IdChoice.formerSelf` also finds a row that is only leaving.

**Test.** `lab/histories/a-new-number-is-undone-in-a-triangle.history`
