# A number that passed on undid a correction

**Found by** `one-database`.

**How it showed.** Its new owner's first name replaced the corrected one.

**Cause.** `Mergers` took two rows for one if they had the same name at any time in a transaction.

**Fix.** Only the names and keys at its end count. See [when two rows are one](../when-two-rows-are-one.md).

**Test.** `lab/histories/a-number-that-passes-on-keeps-the-correction-of-its-new-owner.history`
