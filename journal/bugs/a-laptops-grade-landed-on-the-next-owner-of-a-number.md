# A laptop's grade landed on the next owner of a number

**Found by** a tester who had not written the code.

**How it showed.** Its student had been deleted meanwhile, and his number given to another.

**Cause.** A deleted row's id was bound to whichever row had its last name, and its ghost then counted as a part of that row.

**Fix.** `Succession.isSameRow` leaves out a deleted row of another birth, and `Directory.isSuccessor` keeps its id apart. See [when two rows are one](../when-two-rows-are-one.md).

**Test.** `lab/histories/a-late-grade-of-a-deleted-student-passes-the-next-owner-of-the-number.history`
