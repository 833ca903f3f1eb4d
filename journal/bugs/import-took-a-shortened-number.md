# The import took a number that a spreadsheet had shortened

**Found by.** The tester of the clients.

**Symptom.** `1.23E+08` became student 123000000.

**Cause.** The guard knew only exponents from 10, and spreadsheets pad theirs to two digits.

**Fix.** Any exponent with a plus and two digits is refused, except in a `REAL` column.

**Test.** `SheetTest`.
