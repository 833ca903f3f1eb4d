# A long run ends with wrong holds

**Found by** `serial`.

**How it showed.** `serial --only 4211 --edits 100` ends with holds to which the oracle objects. 5f680421 passes it.

**Cause.** A repeated parent has one event, at its first match. If that match was held and a later one showed, readers folded the event at its own time, so an own delete in between hid it.

**Fix.** Beside such a delete it is folded at the first match that shows (`CountedEvents`).

**Test.** `2-a-delete-does-not-hide-a-student-whom-only-a-held-enrolment-had-brought`.
