# A sequence with a step stayed behind after a restore

**Found by** a tester who had not written the code. The applications' inserts then failed.

**Cause.** Only sequences that count by one were moved on.

**Fix.** Any that counts upwards is, past the ids that fit its step.

**Test.** `AttachedRestoresTest.aSequenceWithAStepGoesOnAfterTheIdsThatItHadGiven`.
