# A host's exam from before the upgrade left home

**Found by** the test run of operations.

**How it showed.** Under d496f29 south entered an exam in a course that it had from north. After the upgrade north deleted the exam that gave that course, and lost south's too.

**Cause.** Only entries that were flagged at their commit were sent without their parent, and only that commit logged the parent's cells. A row that is older than the mapping back had the same fate.

**Fix.** After a change of rules the host recalls the derived parents of its own rows. A rule that reads those carries any entry of an own row, since it finds nothing under an own parent anyway.

Where the mapping takes nothing from the parent, that [was not enough](an-exam-without-the-flag-left-home.md).

**Test.** `LateWayBackTest.anExamThatTheHostHasEnteredBeforeTheWayBack`.
