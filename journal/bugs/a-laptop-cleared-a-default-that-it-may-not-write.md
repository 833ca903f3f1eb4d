# A laptop cleared a default that it may not write

**Found by** a tester who had not written the code. An insert with `null` beat the default of a column outside its rights.

**Cause.** Every inserted NULL counted as left out.

**Fix.** It does only if the column has had no default.

**Test.** `RowsThatHaveLeftTest.aNullInPlaceOfADefaultNeedsTheRightToItsColumn`.
