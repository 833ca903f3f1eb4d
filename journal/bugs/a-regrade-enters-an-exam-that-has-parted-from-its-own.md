# Open: a regrade enters an exam that has parted from its own

**Found by** `rights`.

**How it showed.** Two peers' exams shared a key until one moved. The other was regraded and ended, and the first then had that grade.

**Cause.** Two rows that were one keep the older birth. The one that has moved takes the edits of every ghost of that birth under its former key, also later ones.

**Fix.** None yet.

**Test.** `4-a-regrade-stays-out-of-an-exam-that-has-parted-from-its-own` is a known gap.
