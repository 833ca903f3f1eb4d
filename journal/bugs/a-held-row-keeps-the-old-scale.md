# A row whose regrade is held keeps the old scale

**Found by** a tester who had not written the code.

**How it showed.** It shows an 8 among marks of `g * 10`, until the hold lifts.

**Cause.** The new text's claim carries the held regrade, so readers fall back on the old text's.

**Open.** Computing the former value anew would send the past, which a new text must not. Admission would have to hold the one cell.

**Test.** `NewScaleTest.alsoInARowWhoseRegradeIsHeld`, expected to fail.
