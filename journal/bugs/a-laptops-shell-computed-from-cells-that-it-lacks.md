# A laptop's shell computed grades from cells that it lacks

**Found by** a tester who had not written the code.

**How it showed.** On a laptop with `write exam(grade)`, `SET grade = grade + bonus` erased the grade, and `WHERE handed_in IS NULL` chose every exam.

**Cause.** A column that a laptop is not sent shows NULL or its default. Only a person's hidden cells were kept out of edits.

**Fix.** A laptop's queries for an edit run under the right to read just what it is sent (`SentCells`), and so meet the same guard.

**Test.** `LaptopParentsTest.itsShellMakesNoEditOfACellThatItIsNotSent`.
