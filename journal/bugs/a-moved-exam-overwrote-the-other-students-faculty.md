# A moved exam overwrote the other student's faculty

**Found by** a tester who had not written the code.

**How it showed.** A campus that keeps the faculty on each exam had corrected it before the move.

**Cause.** A reference in a key counted as inserted, also after an edit had chosen another parent. So the old parent's corrected value beat the new parent's.

**Fix.** Such a reference is logged as an update (`OwnEvents.chosenParent`), if a mapping inherits values by it.

**Test.** `scenarios/4-a-moved-exam-takes-the-faculty-of-its-new-student.scenario`
