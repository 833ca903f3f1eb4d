# A made-up placeholder added a parent

**Found by** a tester who had not written the code. A clerk with no right to students added one by typing a placeholder into an exam.

**Cause.** Placeholder parents are made after the check.

**Fix.** A typed placeholder without a parent needs the right to insert that parent.

**Test.** `RightsToWriteTest.aMadeUpPlaceholderAddsNoParent`.
