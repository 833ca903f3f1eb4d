# A moved exam got the grade of a deleted one

**Found by** a tester who had not written the code.

**How it showed.** It was moved to that one's student and course.

**Cause.** A deleted row's id was bound to whichever row had its last name, and its ghost then counted as a part of that row.

**Fix.** `Succession.isSameRow` leaves out a deleted row of another birth, and `Directory.isSuccessor` keeps its id apart. See [when two rows are one](../when-two-rows-are-one.md).

**Test.** `lab/histories/a-moved-exam-has-nothing-of-a-deleted-one.history`
