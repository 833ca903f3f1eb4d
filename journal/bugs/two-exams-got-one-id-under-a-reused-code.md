# Two exams got one id under a reused code

**Found by** a tester who had not written the code.

**How it showed.** A student's exam in a recoded course never showed at the campus that had reused the old code.

**Cause.** Her other exam, in the new course, was read with the id that its code had had before.

**Fix.** `IdChoice.nameOf` works out the parents' ids for both.

**Test.** `lab/histories/an-exam-reaches-the-peer-that-has-reused-its-old-code.history`
