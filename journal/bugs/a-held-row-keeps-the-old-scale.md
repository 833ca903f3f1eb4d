# A row whose regrade is held keeps the old scale

**Found by** a tester who had not written the code.

**How it showed.** It shows an 8 among marks of `g * 10`, until the hold lifts.

**Cause.** The new text's claim carries the held regrade, so readers fall back on the old text's.

**Fix.** If a held change of an edition gives the same edit another value, the receiver converts the value that shows, where the old text had copied it (`OldScales`). A first cure emptied the cell, against promise 2: the old values stay.

**Still open** if the old text had a formula too, which the receiver cannot undo: the cell is empty. The source would have to say its whole past again under the new text, since it does not know what is held. Also open if the new scale leaves the held value itself as it is: the receiver then hears of no change.

**Refused.** `apply` asks each peer that the column reaches for its held updates there, and makes no such change (`HeldRegrades`). Refusing for any hold would have been shorter, and would have taken away the first scale, which works.
Running the new text over the whole past, as for a narrowed mapping, was dropped on paper: a new formula on the way home would read old corrections by the new scale, and a finer one would disclose former grades.
A peer that is away is not waited for, so it can still get there, and so can an update that is on its way.

**Test.** `HeldRegradesTest`, and `NewScaleTest`, in which `andKeepsTheGradeToo` and `alsoInARowWhoseRegradeIsHeld` are expected to fail.
