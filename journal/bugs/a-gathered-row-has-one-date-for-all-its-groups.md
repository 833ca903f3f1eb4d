# An edit of a gathered course went with its old exams

**Found by.** The test run of the record of requests. d496f29 keeps these edits, so the cures for a resit that never arrived and for a note that passed to the next student had caused this.

**Symptom.** South gives a room to a course that north's exams state. A later exam of that course states another title, or is the first of a student who has had exams before. Once the earlier exams are deleted, the room is gone, and is listed as orphaned.

**Cause.** An edit belongs to a gathered row by a date that the origin logs, and an exam had one date for its existence. That must be new where its student begins a new life, or where it must get past a delete at the host. It was then new for the course as well.

| option | |
|---|---|
| Undo those cures | They ended a grade that never arrived and a note on the wrong student, both silent. On paper |
| Take the earliest of an exam's dates | The note passes to the next student again. On paper |
| Judge at the target whether the row has lasted without a break | A recovery supplies what lives and not the history, so the answer would change with a lost disk. On paper |
| Log an existence for each distinct date | Every head carries all of them, so the new student gets the course's old date. On paper |
| Name each date by the table that gathers it | An exam would carry one for each campus that it reaches. On paper |
| **Log each group's age beside the date, named by the group's columns** | Taken |

**Fix.** `Runs` keeps since when a group has been stated without a break, and an existence whose date is later carries those `Ages`. Each rule translates the columns into its head's, and one that gathers gives the row its own group's age.
The date still decides what a delete hides, and the age what an edit belongs to. An exam that is moved to a course now counts among those that keep it alive.
Since a row that comes back after a delete may now be as old as before, deleting a gathered row also overrides that peer's own edits of it, in columns that lead nowhere back.

**Wrong guess.** That the earliest age among all groups within the gathered one would do. A group that is new takes the date of a common run, so a student's first result in a course made her older than she was, and her predecessor's note came back. The widest group counts.

**Cost.** Some 20 bytes for each gathering, in the log and in each derivation of an existence that has ages. Most have none. Exams that were entered before keep their one date.

**Still open.** Origins know only their own rows, so an edit does not pass to another campus's support: see [that bug](edit-leaves-a-living-row-in-silence.md).

**Tests.** `4-a-new-title-orphans-no-edit-of-a-course`, `4-a-returning-student-orphans-no-edit-of-a-course`, `4-an-edit-of-a-gathered-row-outlasts-its-exams-behind-a-relay`, `4-a-gathered-row-keeps-its-age-through-a-lost-disk`,
`4-a-moved-exam-keeps-its-new-course-alive` and `4-a-resit-brings-back-no-note-of-a-deleted-result`.
