# A small DECIMAL hid a whole sheet

**Found by** a tester who had not written the code.

**How it showed.** `INTEGER` to `DECIMAL(3,1)` was taken with a grade of 100, whose sheet was then held.

**Cause.** Any DECIMAL counted as wider, and nothing looked at the values.

**Fix.** `apply` asks the peer, and refuses. One that is away still holds such a sheet, until the type gets more digits.

**Test.** `AlteredTablesTest.aDecimalThatIsTooSmallForAValueIsRefused`.
