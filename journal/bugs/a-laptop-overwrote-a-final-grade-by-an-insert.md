# A laptop overwrote a final grade by an insert

**Found by** a tester who had not written the code. A laptop for drafts inserted the key of a final exam, which it had never had, and its grade won.

**Cause.** An insert had the leave of an update: the row only had to have met the right at some time.

**Fix.** Who inserts a key or a `UNIQUE` value does not have the row that has it, so that row is judged as it is. For other edits, no state counts that had ended before the laptop was made.

**Test.** `RowsThatHaveLeftTest.notByTakingItsKeyOrItsCard`.
