# Visits during an outage kept campuses busy

**Found by** a tester who had not written the code.

**How it showed.** One of four campuses was offline during 144 small transactions with visits. After its return there was no rest for 346 s.

**Causes,** as a study traced them. Times are processor seconds of all peers, from single runs on a busy machine.

| visits of one student | changes | speakers' steps | seconds in `Gate.decide` | all seconds |
|---|---|---|---|---|
| 3 | 4,888 | 61,000 | 1 | 45 |
| 6 | 12,496 | 231,000 | 9 | 113 |
| 12 | 43,448 | 1,012,000 | 259 | 553 |
| 12, with the second cure | 38,059 | 1,045,000 | 7 | 246 |
| 12, with all three | 19,160 | 554,000 | 2 | 126 |

With no outage, twelve visits take 17,000 steps.

1. Each late message ran its speakers up to the present, so a late enrolment sent the whole future, and its end took that back.
2. `RemovalChecks` scanned all later events of a row for every write and need of a judgement.
3. The end of a visit marks its courses as lingering. That counted as news to all exams of the course, and woke the ghosts of former visitors. Twenty-five students took 345,000 steps, and 32,000 if they shared no course.

**Fix.** Input that lands before eight or more later states of its row becomes a job, so that one run serves all that wait (`Firing.reachesFarBack`). A judgement scans each row once (`RemovalChecks.Disturbed`). A course that lingers beside a support which does not is no news, and nor is a parent's lost route to its children.
Pacing all late input had saved only 28% of the steps.

| million iterations | 518cc288 | now |
|---|---|---|
| 6 and 12 visits of one student | 41 and 281 | 15 and 49 |
| 20 students who share no course, and who share two | 21 and 232 | 21 and 33 |

**What is left.** The cost still grows with nearly the square of one student's visits. Speakers within the peer run for each message, and are 83% of the steps.

**Test.** `VisitsDuringAnOutageTest`.
