# A stuck exam changes its course for other students (open)

**Found by** storms of grading week, and by `WaitingTest` once it judged the campuses that had part of an edit too: 2 of 720 outages.

**Seen.** A transaction shows although one of its exams is stuck, since that student never comes here. When the absent campus is back, the exam's course changes other students' rows. In a storm, a grade can also be gone for a while
(`StormTest#nothingFlickersOrShowsInParts` 11000332), or a delete be held again (`StormTest#norDoesItInSmallPieces` 13000994). Those seeds depend on the timing, and did not shrink to a small case.

**Cause.** `Spillage` goes by what this peer has been sent of the course. That proves nothing about what rests on the course at the absent peer.

**Tried.** Single runs. The share is of the deliveries in `OutageTest` that lack nothing and are held all the same.

| a stuck exam counts for other students | share | the two storms |
|---|---|---|
| as now | 8% | fail |
| whenever it ends something | 21%, of transactions with no stuck grade | not run |
| as now, and whenever it says something new of its course | 25% | not run |
| always, with `Spillage` and `Parents` gone | 36% | pass |

The last was built whole, and passed the scenarios and the fault test. But the share was 36% too among the transactions of which no grade was stuck anywhere: they are after a waiting one, and nearly every sheet
then waits somewhere. Counting reliances on courses as harmless did not change that. So a campus that is offline would hold up a third of everybody's work, which promise 5 forbids, and the change was taken back.

A cure needs a proof from the sender that the addressee has had the same course before, or fewer transactions that rely on each other.

**Test.** The scenario `2-a-stuck-exam-brings-a-course-that-lets-another-through`, a known gap, and `OpenStormsTest`.
