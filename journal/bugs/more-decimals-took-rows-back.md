# More decimals took rows back with no option

**Found by** a tester who had not written the code.

**How it showed.** 5.46 had been 5.5 at a relay, and had passed its filter. Under `DECIMAL(4,2)` it did not, and the next campus lost the exam with its note.

**Cause.** Of the ways in which a wider type gives other values, `NewValues` knew only the division of integers.

**Fix.** It also knows rounding, numbers that become texts, and arithmetic that becomes inexact. `apply` then asks for `--drop-rows`.

**Test.** `RemovalsTest.soDoMoreDecimalsWhereALaterMappingSelectsByARoundedValue` and `orUnderAnyFormulaThatTellsTheTypesApart`.
