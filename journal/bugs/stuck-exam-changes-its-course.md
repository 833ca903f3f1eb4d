# A stuck exam changes its course for other students (open in part)

**Found by** `WaitingTest`, once it judged the campuses that had part of an edit too: 2 of 720 outages.

**Seen.** A transaction shows although one of its exams is stuck, since that student never comes here. When the absent campus is back, the exam's course changes other students' rows: they get a newer title, or pass a filter.
Two storms were put down to this too, but had [another cause](exam-flickers-with-its-course.md).

**Cause.** `Spillage` goes by what this peer has been sent of the course. That proves nothing about what rests on the course at the absent peer.

**Fix, in part.** Where a mapping filters by a parent's cells, every stuck row that brings such a parent is waited for (`Ways.isFiltered`). Grading week has no such mapping.

**Tried for the rest.** Single runs. The share is of the deliveries in `OutageTest` that lack nothing and are held all the same. It allows 10%.

| a stuck exam counts for other students | share |
|---|---|
| as now | 7% |
| whenever it ends something, at a peer that has had its course | 21% |
| at every peer that has had its course | 31% |
| always | 36% |
| always, unless its cells reach no parent or the origin's bounds show that the student has no exam | 36% |

The last is all that could be proved, and was built whole. It passed the scenarios and seed 28 of `WaitingTest`. But one stuck exam then holds its sheet at every campus: 251 of 256 deliveries of sheets that lacked nothing.
So the count was narrowed to the transactions for which the test's own model shows no stuck exam, and which neither edit a row nor need an enrolment of one that has. That held 12.4%, and 10.2% without later enrolments of such a one's students.
Today's rule holds 0.6% of those. Most of the rest are later exams of the same student, whose verdicts rely on the earlier ones. Counting no reliance as a spill changed nothing. The change was left out, since it fails the limit.

A sharper proof fails on corrections, which carry an exam without its course. Such an exam can lie at a relay until any other brings the course, and only that relay knows. It would have to tell every peer,
claims would have to name the statements that they carry, and a stuck enrolment would still hold its sheet, since nobody else knows the student's courses.

**Tests.** The scenario `2-a-stuck-exam-brings-a-course-that-lets-another-through`. `WaitingTest.aPeerWaitsForWhatAStuckExamDoesToItsCourse` is expected to fail.
