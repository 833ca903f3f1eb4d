# A laptop got every student, since students have mentors

**Found by** a tester who had not written the code. It had the right to grade one course.

**Cause.** No mapping can follow a chain of references, so a table of parents that refer to each other goes whole.

**Fix.** With `--may` alone, such a reference is not sent if it may be NULL. With `--where`, which sends all columns, the command is refused unless `--whole` names the table.

**Tried** for `--where`: following such a reference once, so that a mentor goes without her own. That passes the test below. But the manual has always said that these tables go whole, and work rests on it:
the laptop could no longer move a course to another unit of a tree (`LaptopParentsTest.editsUnderTheOldColumnsArriveAfterThoseHaveChanged`). No schema tells a tree of units from students with mentors, so one of the two needs an option, and `--may` is that.

**Test.** `OtherSchemasOfLaptopsTest.itGetsNoStudentBecauseStudentsHaveMentors`. `LaptopParentsTest` has the refusal.
