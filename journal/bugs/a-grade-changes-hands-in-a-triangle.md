# Open: two more ways in which a grade changes hands in a triangle

**Found by** a tester who had not written the code.

**How it showed.** One transaction moved an exam away, and another without a grade to its key: that got the first one's grade. And an exam that was entered offline went to another student, after an undo had passed its number back.

**Cause.** Not traced.

**Fix.** None tried.

**Test.** `4-a-moved-exam-without-a-grade-takes-none-from-its-keys-last-owner` and `4-an-offline-exam-stays-with-its-student-when-new-numbers-are-undone` are expected to fail.
