# A held delete made each own child dear

**Found by** a tester who had not written the code.

**How it showed.** Beside the held delete of a term with 50,000 exams, each further own exam took 1.3 s.

**Cause.** A new child disturbs the hold, and `FaultFinder.findLeftChildren` then made a fault for every child, which the hold's footprint stored.

**Fix.** One child for which the parent's remover is to be held is enough, since that brings the parent back for all (`removersFault`). It asks the first 32. If all of those are later than the delete and not the peer's own, it goes through all as before.

**Test.** `CrowdsAtAHoldTest.anOwnChildOfAHeldDeleteCostsNothingForItsSiblings`. At 518cc288 an exam took 94,000 iterations beside 400 others, and 418,000 beside 1,600. The test's first form failed with the cure too, because it counted its own reading of the tables.
