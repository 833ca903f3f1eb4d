# A held sheet erases an exam (open)

**Found by** the test run of fixes, on real peers. It came with [deletes under shortened keys](a-shortened-key-split-a-transaction.md), in 442e7c09, which stays since it mends more.

**How it shows.** One transaction deletes an exam under a shortened key, and gives another a grade that home refuses. Home holds it, and yet drops the first exam.

**Cause, as read.** Not traced.

**Fix.** None has been tried.

**Test.** `2-a-held-sheet-erases-no-exam-under-a-shortened-key`, a known gap.
