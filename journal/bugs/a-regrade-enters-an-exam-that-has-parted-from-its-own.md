# A regrade enters an exam that has parted from its own

**Found by** `rights`.

**How it showed.** Two peers' exams shared a key until one moved. The other was regraded and ended, and the first then had that grade.

**Cause.** Two rows that were one keep the older birth. The one that had moved took the edits of every ghost of that birth under its former key.

**Fix.** Not of one that has lived on after the move (`Sameness.hasStayedBehind`).

**Test.** `4-a-regrade-stays-out-of-an-exam-that-has-parted-from-its-own`.
