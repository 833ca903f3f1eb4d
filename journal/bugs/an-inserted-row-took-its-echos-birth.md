# An inserted row took its echo's birth

**Found by** a tester who played other shapes than student, course and exam.

**How it showed.** A thesis that was moved to the right student stayed with the wrong one too, if both were entered in one transaction. After the cure, an upgrade brought deleted theses back, and orphaned the regrade of a resit.

**Cause.** A row took the oldest birth that supported it, which was that of the echo of an earlier row of its transaction. Logs of format 17 name that birth, and likewise the first sitting's birth for a resit that came by a card.

**Fix.** An own insert keeps its birth (`Lives.live`). An edit that names a birth which its key has never had finds the row of that time in those two shapes (`Sameness.mayHaveHadBirth`). A peer that has the sittings only from another peer with sittings cannot tell the shape, so its old edits of such a resit are listed as orphans.

**Tests.** `4-a-moved-thesis-leaves-the-student-that-it-was-entered-with`, `4-a-corrected-key-doubles-no-row-within-a-peer`, `UpgradePointTest.anEditFindsItsRowThoughFormat17GaveThatAnotherBirth`.
