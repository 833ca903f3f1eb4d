# A laptop got every student, since students have mentors

**Found by** a tester who had not written the code. It had the right to grade one course.

**Cause.** No mapping can follow a chain of references, so a table of parents that refer to each other goes whole.

**Fix.** With `--may` alone, such a reference is not sent if it may be NULL. With `--where`, which sends all columns, this is still open.

**Test.** `OtherSchemasOfLaptopsTest.itGetsNoStudentBecauseStudentsHaveMentors`. `norIfItIsMadeWithAFilter` is expected to fail.
