# `arrived` did not say that a cleared grade is kept

**Found by** a tester who had not written the code.

**How it showed.** A laptop cleared a grade that its campus keeps. `arrived` said only that it had arrived.

**Cause.** Receipts named the owners of deleted rows, and not those of cleared values, although promise 4 treats both alike.

**Fix.** Receipts have `clears_values_of` and `accepts_null`.

**Test.** `ReceiptsOfNullsTest`.
