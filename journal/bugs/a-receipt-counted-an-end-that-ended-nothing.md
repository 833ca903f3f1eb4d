# A receipt said `shown` at a peer that had lost the row before

**Found by.** CI, once: `ReceiptsOfDeletesTest` had passed every time until then.

**Symptom.** South, a relay, deletes north's exam, so west loses it too. North then corrects the grade. Now and then `arrived` said that west shows the correction.

**Cause.** The test looked like one that fails by chance, but the product was wrong. The correction ends the old grade. Whether south passes that end on depends on whether
it has archived the deleted row yet: in a probe with pauses it did so 8 times of 24, always when the correction came at once after the delete. West then had a row that the
transaction had touched, and that was all that `shown` asked for. The sender already knew that an end counts only if it is the first of some derivation. The receiver did not.

**Fix.** Both ask `Tracer.changes`. The probe then gave 0 of 24. It costs nothing.

**Test.** `ReceiptsOfDeletesTest.norDoesAnybodyThereShowItHoweverSoonItFollowsTheDelete`.
