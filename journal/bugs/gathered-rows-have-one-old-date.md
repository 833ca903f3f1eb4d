# A gathered row or value was dated from the first time that anything was said

**Found by** the test runs of plain use and of a user's term.

**How it showed.** A resit never reached a campus that had deleted the first result. A note on a deleted student showed on the next with her number, once he had an exam.
Typing a faculty again did not beat another campus's. An edit of a course went although the course always had exams.

**Cause.** `Runs` gives many entries one date, so that a course has few sources. It kept one run for all gatherings of a cell, so exams that are gathered by student and by course all had
the date of the peer's first. And a run lived by its first and last row alone.

**Options.** Seconds for each 100 exams of one course, entered one by one, with a join at the second of three peers (prototypes):

| runs | seconds |
|---|---|
| as before | 2.1, 1.6, 1.8 |
| none | not settled after 60 |
| one for each group, and the latest counts | 3.1, 9.5, 32.3 |
| the same, but a group that is new takes the date of a common run | 1.0, 1.0, 0.9 |

**Fix.** The last of those. A run lasts while any of its rows states it. A new value for a group starts a new run of its existence too, and an update that changes nothing starts
a new run of its values. A patch names the entered row where one supports it, and then belongs to no gathered existence.

**Cost.** A key in `RUN` for each row, gathered cell and gathering. A patch of a row that was both entered and gathered is orphaned when only the gathered support is left.

**Still open.** An insert that only repeats its campus's value joins the run. So it loses to another campus's value in between.
Dating each such entry by itself is the second option above, and would let every new exam take back another campus's correction of its course. A cure needs a second stamp on gathered facts.

**Tests.** `4-a-gathered-row-is-dated-by-what-is-said-of-it`, `4-a-gathered-row-lasts-while-any-row-states-it`, `4-an-exam-does-not-bring-back-the-note-on-another-student`.
Open: `5-a-repeated-faculty-is-a-later-edit`.
