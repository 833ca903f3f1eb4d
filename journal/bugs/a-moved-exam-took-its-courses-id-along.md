# One moved exam moved all exams of its course

**Found by** the test run of clients. d496f29 is right, so the cure for [a fill that was lost with an address](a-clash-of-unique-values-merged-two-rows.md) had caused it.

**How it showed.** West filled in the id of a course whose code may be NULL. North moved one of its flat exams to another course. West's course was renamed, and all its exams with it, at north too.

**Invariant.** A placeholder that a `UNIQUE` value names keeps its fill for that value.

**Cause.** Such a course has a placeholder for each exam, and only the code makes them one. Fills and foreign keys were logged with the placeholders that a row came with, and those belong to the exams.

**Fix.** Where a mapping invents a parent for each child (`InventedParents`), they are logged with the name that the parent's values give (`Spellings`). A placeholder that stands for a row of the source is spelt as before.

**Wrong guess.** That this was all. A correction of the code then took the row from under its id, and was refused. That edit now also binds the exams' placeholders to the name.

**Cost.** If the origin gives all exams another code, the id stays with the old one, as where the code is `NOT NULL`. After a correction of the code, a new exam under the old one joins that course.

**Still open.** An id that 6bd11ff6 has logged, or a course whose code was corrected, still goes with a moved exam. So does an edit of another column, in all releases: `4-a-moved-exam-takes-no-edit-of-its-course-along`.

**Tests.** `3-a-moved-exam-takes-no-filled-id-along`, `3-a-moved-exam-leaves-own-exams-and-a-laptops-fill`, `3-a-corrected-code-that-may-be-null-*` and `3-a-new-address-that-may-be-null-keeps-a-filled-id`.

**Tried for the other columns.** The edit is also lost if the exam under whose placeholder it was logged is deleted, and the title that it replaced does not come back: `4-a-deleted-exam-takes-no-edit-of-its-course-along`. d496f29 does the same.
Two cures were played on 1,200 random scripts of 14 edits, on four networks. Each script was compared with the same one where the code is `NOT NULL`, and counts as better or worse if it departs from that later or sooner than before.

| the patch is logged | better | worse | |
|---|---|---|---|
| under the course's name alone | 159 | 47 | The exams' placeholders lose that name when the course is deleted, or another peer corrects its code. A corrected title then leaves the exams at home |
| under the name and the exam's placeholder | 87 | 0 | The course keeps its edit, but a moved exam still takes a copy along. There was no time to put it through the scenarios and the simulator |

Both leave the replaced values as losers, without markers, and have `Orphans` look at the rows that were once bound to the name. `Explainer` would have to know of those losers. Neither was taken.

**What the fix broke.** The test run of fixes found that own exams and a filled id now go with the name: when the origin's last exam leaves the course, or a student's address changes. An upsert that repeats the code splits the course. Those three were right
before the fix, and wrong at d496f29. Two more cases were wrong before in other ways: a moved last exam takes own exams away, and after a corrected code one moved exam moves those of two courses.
The fix stays. The two seemed about as bad, and without it a plain move that d496f29 gets right changes other students' exams in silence. The known gaps are `3-an-own-exam-stays-*`, `3-a-new-address-keeps-a-filled-id-and-an-own-exam`,
`3-a-course-that-is-saved-again-stays-one` and `3-a-moved-exam-takes-no-corrected-course-along`.
