# A step did not name an insert whose row it showed (not reproduced)

**Found by** the audit of grading week on 12 real peers, with `--mishaps 6 --seed 105`, under format 11.

**How it showed.** A campus that had been frozen showed a student's enrolment, her exams and a regrade in one step. The step named all of those transactions but the insert of the regraded exam. Every row was right.

**Cause.** Not known. The audit is right to object: the enrolment was older than the insert, and the step shows the insert's other columns. A transaction that comes in another's wave is named only if all its parts show in that step, which is the likeliest place.

**Tried.** 280 such weeks in virtual time under format 11, and 200 under format 12, did not show it.

The audit of 300 peers with campuses offline and a hub killed had a like finding under format 11, and four deliveries that were neither shown nor listed. Nine such weeks of 40 engines and four of 120, with 176,000 deliveries, now had no finding.
