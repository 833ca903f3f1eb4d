# A renumbered student took a deleted one's id

**Found by** a tester who had not written the code.

**How it showed.** One transaction deleted a duplicate, or a course, and gave its number to another. A campus with own exams for that other held it for good.

**Cause.** A code got a new id only if its former row had moved away, and not if that was deleted.

**Fix.** `IdChoice.isDue` also holds when a row has moved in.

**Test.** `lab/histories/a-duplicates-number-passes-on-although-the-host-has-graded-both.history` and `a-code-passes-on-from-a-deleted-course-after-a-move.history`
