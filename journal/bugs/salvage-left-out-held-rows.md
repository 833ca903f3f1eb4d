# `salvage` left out held own transactions in silence

**Found by.** The test run of the operator's tools

**How it showed.** The manual's next steps dropped the only copy of acknowledged rows.

**Cause.** It wrote only what shows.

**Fix.** It writes what they entered to `held/edits.csv`, and says so.

**Test.** `SalvageTest.whatAHeldOwnTransactionHasEnteredIsWrittenToo`
