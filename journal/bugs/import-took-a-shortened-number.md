# The import took a number that a spreadsheet had shortened

**Found by.** The test run of the clients.

**Symptom.** `1.23E+08` became student 123000000.

**Cause.** The guard knew only exponents from 10, and spreadsheets pad theirs to two digits.

**Fix.** Any exponent with a plus and two digits is refused, except in a `REAL` column. That missed `1.23457E11`, as other programs write it. An exponent that goes past the written digits of a fraction is refused too.

**Test.** `SheetTest`.
