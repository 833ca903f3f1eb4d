# A laptop took edits that its campus then refused

**Found by** reading, and by `crosswalk-lab rights` (seed 5489). A laptop regraded its own exam, which the campus had made final, or an exam whose state the campus ranked otherwise. It got a 200, and then a refusal.

**Cause.** Its copy could not show that the row had left its rights.

**Fix.** The campus tells it (`UnmetRights`), and it answers 403. See [Verdicts on laptops](../verdicts-on-laptops.md).

**Test.** `RowsThatHaveLeftTest.notIfItHasEnteredThatRow`, `AcceptedEditsTest.whatItCommitsIsAcceptedAlsoIfItsCampusRanksARivalValueHigher`.
