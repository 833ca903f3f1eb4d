# A row whose regrade is held keeps the old scale

**Found by** a tester who had not written the code.

**How it showed.** It shows an 8 among marks of `g * 10`, until the hold lifts.

**Cause.** The new text's claim carries the held regrade, so readers fall back on the old text's.

**Fix.** If a held change of an edition gives the same edit another value, the receiver converts the value that shows, where the old text had copied it (`OldScales`). A first cure emptied the cell, against promise 2: the old values stay.

**Still open** if the old text had a formula too, which the receiver cannot undo: the cell is empty. The source would have to say its whole past again under the new text, since it does not know what is held. Also open if the new scale leaves the held value itself as it is: the receiver then hears of no change.

**Test.** `NewScaleTest`, in which `andKeepsTheGradeToo` and `alsoInARowWhoseRegradeIsHeld` are expected to fail.
