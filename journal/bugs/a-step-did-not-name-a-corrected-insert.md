# A step did not name an insert whose row it showed

**Found by** the audit of grading week on 12 real peers, with `--mishaps 6 --seed 105`, under format 11.

**How it showed.** A campus that had been frozen showed a student's enrolment, her exams and a regrade in one step. The step named all of those transactions but the insert of one exam. Every row was right.

**Cause.** The record has that exam answered 44 ms after the sheet that enrols her. A sheet's speakers run a turn after its commit, so the exam passed it, and went on as part of the sheet's wave. A step named such a transaction only if it had been unsealed when its row came. Two campuses on the way did name it. The frozen one read the seal first. The regrade had no part in it.

**Fix.** Format 12 names it whether or not it was sealed, and lets no commit pass a sheet's first slice.

**Test.** `2-a-step-names-an-exam-that-came-with-an-earlier-enrolment` has the same finding under format 11, and passes under format 12. The real run cannot be repeated, since a seed does not fix its timing.

**Why 480 weeks in virtual time missed it.** They wait for each answer before they send the next transaction.
