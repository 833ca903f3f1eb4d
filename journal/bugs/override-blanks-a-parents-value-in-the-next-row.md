# An override blanks a parent's value in the next row under its key

**Found by** the writer of the tests for open bugs, in a control for edits from before an upgrade.

**How it showed.** North keeps the faculty on the student, and south on each exam. South corrects the faculty of an exam. North deletes that exam, and enters a new one under its key, or moves another there.
South then shows NULL as its faculty, which nobody entered, and holds nothing. Clearing the cell does the same. Clearing the grade, which comes from the exam itself, does not.

**Cause.** Read from the semantics, and not traced: the correction goes stale with its row, but its marker cuts what the student's transaction has said in that cell, and the new exam takes its faculty from that same transaction.

**Fix.** None was tried, for lack of time.

**Test.** The known gap `4-a-new-row-gets-the-parents-value-that-was-overridden-in-the-old-one`.
