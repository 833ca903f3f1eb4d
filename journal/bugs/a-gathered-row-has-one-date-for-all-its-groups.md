# An edit of a gathered course still goes with its old exams (open)

**Found by.** The tester of the record of requests. d496f29 keeps these edits, so the cures for a resit that never arrived and for a note that passed to the next student have caused this.

**Symptom.** South gives a room to a course that north's exams state. A later exam of that course states another title, or is the first of a student who has had exams before. Once the earlier exams are deleted, the room is gone, and is listed as orphaned.

**Cause.** An edit belongs to a gathered row by a date that the origin logs, and an exam has one date for its existence. That must be new where its student begins a new life, or where it must get past a delete at the host. It is then new for the course as well.

| option, all on paper | |
|---|---|
| Undo those cures | They ended a grade that never arrived and a note on the wrong student, both silent. This loss is listed. |
| Take the earliest of an exam's dates | The note passes to the next student again. |
| Judge at the target whether the row has lasted without a break | A recovery supplies what lives and not the history, so the answer would change with a lost disk. |
| Log an existence for each distinct date | Every head carries all of them, so the new student gets the course's old date. |
| Let each gathered value also carry an existence, with its own date | It ends the first form: the exam's own date need not be renewed. It doubles the derivations of such rows. |
| Log a date for each gathering, and have a rule read its own | It ends the second form. It needs a new kind of entry, a fallback for rows that lack it, and relays that pass all the dates on. |

**Tests.** `4-a-new-title-orphans-no-edit-of-a-course`, `4-a-returning-student-orphans-no-edit-of-a-course`.
