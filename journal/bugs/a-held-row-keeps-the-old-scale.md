# A row whose regrade is held keeps the old scale

**Found by** a tester who had not written the code.

**How it showed.** It shows an 8 among marks of `g * 10`, until the hold lifts.

**Cause.** The new text's claim carries the held regrade, so readers fall back on the old text's.

**Fix.** If a held change of an edition gives the same edit another value, readers see the cell empty (`OldScales`). Computing the former value anew would send the past, which a new text must not.

**Still open** if the new scale leaves the held value itself as it is. The receiver then hears of no change.

**Test.** `NewScaleTest.aRowWhoseRegradeIsHeldShowsNoMarkOfTheOldScale`. `alsoInARowWhoseRegradeIsHeld` is expected to fail.
