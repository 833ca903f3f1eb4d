# A row whose regrade is held keeps the old scale

**Found by** a tester who had not written the code.

**How it showed.** It shows an 8 among marks of `g * 10`, until the hold lifts.

**Cause.** The new text's claim carries the held regrade, so readers fall back on the old text's.

**Fix.** If a held change of an edition gives the same edit another value, the receiver converts the value that shows, where the old text had copied it (`OldScales`). A first cure emptied the cell, against promise 2: the old values stay.

**Still open** if the old text had a formula too, which the receiver cannot undo: the cell is empty. The source would have to say its whole past again under the new text, since it does not know what is held. Also open if the new scale leaves the held value itself as it is: the receiver then hears of no change.

**Refused.** `apply` asks each peer that the column reaches for its held updates there, and makes no such change (`HeldRegrades`). Refusing for any hold would have been shorter, and would have taken away the first scale, which works.
Running the new text over the whole past, as for a narrowed mapping, was dropped on paper: a new formula on the way home would read old corrections by the new scale, and a finer one would disclose former grades.
A peer that is away is not waited for, so it can still get there, and so can an update that is on its way.

**Why it is still open.** A second reader, a model, did not accept the listed hold as closing it: that is the regrade's, and the grade before it is neither converted nor held. These were weighed on paper, and none was built.

| option | |
|---|---|
| Refuse while a peer that the column reaches cannot be asked | Some laptop is always away, and `apply` in a bundle can ask no other campus. And a regrade that shows at the change may be held afterwards, so no refusal is complete |
| Hold the transaction that gave the earlier grade too | It is mostly the whole sheet, so one held regrade would take hundreds of exams away |
| The source sends a change even where the value stays | Events are worked out again to take them back, so it alters the format. A relay would not pass it on |
| The receiver empties or converts a value that is older than the formula and has a held one after it | It ends the old scale, and not the empty cell. Each peer would have to trace formulas upstream, and read its rows again at such an edition |
| `held` notes that a hold is older than a formula | It misses a source that takes the edition late, as from a bundle |

**Test.** `HeldRegradesTest`, and `NewScaleTest`, in which `andKeepsTheGradeToo` and `alsoInARowWhoseRegradeIsHeld` are expected to fail.
