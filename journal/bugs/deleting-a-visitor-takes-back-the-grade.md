# Deleting a derived row took back its corrections

**Found by** the test run of plain use.

**How it showed.** A host graded its visitors and later deleted their exams. The home campus, which accepts no deletes, lost the grades.
A laptop that regraded an exam before deleting it could not get the delete past the filter `g >= 0`.

**Cause.** A delete ended every value that was entered in the row at this peer, patches too. The row then had no grade for the filter to pass.

**Fix.** A delete leaves patches alone. So does an edit of a later row under the same key, in which they are stale anyway. A patch whose row this peer has itself deleted is no orphan.

**Cost.** A grade that was given by mistake has to be cleared or undone. Deleting its row does not take it back.

**Test.** `4-tidying-up-visitors-leaves-their-grades-at-home`, `4-accepted-deletes-after-corrections`.
