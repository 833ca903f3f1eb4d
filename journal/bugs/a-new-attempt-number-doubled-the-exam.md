# A new attempt number doubled the exam

**Found by** a tester who played other shapes than student, course and exam.

**How it showed.** A host with ids corrected an attempt from 1 to 2, and home, which has a table for each, had the exam in both. Once moves had become corrections, a host's new attempt number did not get home at all, and a moved resit or thesis renumbered the card or student that it came from.

**Cause.** A correction can move a row within its home's table. It cannot take it to another table, past a constant, or out of the row that it is a part of.

**Fix.** Such an edit is logged as a delete and an insert (`Draft.leavesItsHomesTable`, `Rel.isOnlyAPart`). A placeholder id stands for the old name, so the row gets a new one. With the old one, home's next first sitting took the resit's place. The study's refusal was not needed.

**Tests.** `4-a-corrected-attempt-moves-the-exam-to-its-other-table-at-home`, `4-a-hosts-new-attempt-number-gets-home`, `1-a-moved-thesis-renumbers-no-student-on-a-ring`, `1-a-correction-follows-a-sitting-to-another-table-on-a-ring`.
