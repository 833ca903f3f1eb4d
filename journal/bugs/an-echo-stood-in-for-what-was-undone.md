# An echo stood in for what was undone

**Found by.** The test run of the core.

**Symptom.** South has ids for its courses, and exams go to north and back. While north was away, south undid an exam or a regrade. The answer was 200, and nothing changed.
A grade that was then typed into the exam went with it when north returned.

**Cause.** An undo logged markers only in the rows that its transaction had written. The echo is spelt in another row, under the course's placeholder, and shows in the same place.
A delete or an update marks all that it sees. Every test of undo let things settle before it looked.

**Fix.** An undo also marks the facts of its transaction that show in those rows and were not entered here.

**Cost.** A few more markers in the log.

**Test.** `3-an-undo-shows-at-once-although-its-echo-is-here`.
