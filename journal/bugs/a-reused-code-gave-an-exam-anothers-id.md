# A reused code gave an exam another's id

**Found by** `one-database`.

**How it showed.** A campus with ids gave one course's old code to another, and a student's two exams became one.

**Cause.** The exam's id was chosen in the round in which its course's code was bound anew, and so by the former course.

**Fix.** A parent's code without a row of its own means the row that has its name now.

**Test.** The history `a-reused-code-gives-no-exam-anothers-id`.
