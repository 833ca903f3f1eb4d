# Two parents of one table passed for a recursion

**Found by** `shapes` (seeds 176, 398 and 1103).

**How it showed.** A prerequisite was lost at two campuses after its course had got two new codes. Other new codes were held or refused, even that of a term which no prerequisite refers to.

**Cause.** A mapping that names both courses of a prerequisite, or the departments of a student and of her course, reads one table twice. For the head of the one parent, the other looked like a step of a walk, so the cycle was taken for a recursion. Its heads then gave deductions, which carry no identity, and kept parents under their old codes.

**Fix.** A parent that a foreign key implies brings no new row. `RecursionFinder` knew that when it drew the cycles, and now also when it looks for a walk.

**Tests.** `a-prerequisite-outlasts-two-new-codes`, `a-term-is-recoded-beside-prerequisites`, `a-new-course-code-passes-a-mapping-that-reads-two-departments`.
