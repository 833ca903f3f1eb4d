# An undo changed a row that had left her rights

**Found by** a tester who had not written the code. Her correction had followed an exam to another course, and her undo changed it there.

**Cause.** The check looked only under the old key, and found nothing to object to.

**Fix.** `UndoEffects` follows the row.

**Test.** `RightsToWriteTest.anUndoIsJudgedInTheRowThatItsCorrectionHasFollowed`.
