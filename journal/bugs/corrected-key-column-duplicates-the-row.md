# Correcting an exam's course gives its origin the exam twice (open)

**Found by** the test run of plain use.

**How it shows.** North keys exams by student and course. South gives them an id, and corrects the course of one. North then has both, though it accepts south's deletes.

**Cause.** The course is no key at south, so the update is a patch. The way back makes a second row from north's own facts, and nothing is aimed at the first.

**What was considered, and not built.**

| | why not |
|---|---|
| send an erasure of the old key with the patch | north's row is all that supports south's, so both would go |
| treat the update as a delete and an insert | the row's placeholder is named by the old course, so a later exam in that course would merge with it. A new id would change the key under the client |
| stop the second row as an echo | the correction would then be dropped in silence |

A delete and an insert at south do what is meant.

**Test.** `4-a-corrected-course-moves-the-exam-at-its-origin`, a known gap.
