# A host's exam without the flag left home

**Found by** a test run of the fixes, and reproduced on real peers that were upgraded from d496f29. The same cause was then found in plain use.

**How it showed.** South had entered an exam in a course from north. North deleted what gave the course, south held that, and north lost south's exam. It took an exam that was older than the upgrade or than the mapping back, or one that had been entered under an own parent and then moved.

**Cause.** An entry is sent without its parent only if it is [flagged](hosts-exam-leaves-home-with-its-parent.md) as under a derived one, or if its cell recalls something of the parent. An exam with an id of its own recalls nothing for its existence and grade, and a move flags only the cell that it writes.

| option | outcome |
|---|---|
| Send every own entry without its parent | On paper: every own row would be sent twice |
| Log the entries again, with the flag | On paper: they would beat the corrections that were made since |
| **Recall the row's first key column** | Taken: `log.UnflaggedRows` logs it with the move, or by itself after a change of rules. A second rule reads it in place of the flag |

**Cost.** One more rule for each that leaves out a parent, one entry for each such row, and one walk through those tables after the upgrade. An exam that had left home comes back.

**Tests.** `LateWayBackTest.suchAnExamWhoseCourseIsNoPartOfItsKey`, `4-a-hosts-exam-that-has-moved-stays-at-home-under-a-held-parent`, `4-a-hosts-exam-that-has-moved-to-a-visitor-stays-at-home`.
