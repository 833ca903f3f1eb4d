# An override blanked a parent's value in the next row under its key

**Found by** the writer of the tests for open bugs, in a control for edits from before an upgrade.

**How it showed.** North keeps the faculty on the student, and south on each exam. South corrected the faculty of an exam. North deleted that exam, and entered a new one under its key.
South then showed NULL as its faculty.

**Cause.** The correction goes stale with its row, but its marker cuts what the student's transaction has said in that cell, and the new exam takes its faculty from that same transaction.

**Fix.** A correction that beats a joined value at every peer anyway logs no marker for it (`Policy.leavesAsLoser`). `why` still calls the value replaced.

**Still open.** A NULL needs its marker, and so does a correction of a value whose origin some peer ranks higher. A marker that [spares later inserts](visitor-stays-hidden-under-a-new-enrolment.md) cured both, and was taken back, since it lost overrides.
[spares the later ones](visitor-stays-hidden-under-a-new-enrolment.md). The facts and their tokens stay as they were.

**Tests.** `4-a-new-row-gets-the-parents-value-that-was-overridden-in-the-old-one`, and the known gap `4-a-new-row-gets-the-parents-value-that-was-cleared-in-the-old-one`.
