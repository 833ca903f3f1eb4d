# A filled id passed to the next row with that key

**Found by** the tester of plain use.

**How it showed.** South filled in 500 for north's student 1, Ines. North deleted her and entered Otto as student 1. He was person 500.

**Cause.** A linked placeholder is named by the key at the origin, and a fill bound it for good.

**Options.**

| option | outcome |
|---|---|
| List the fill, and leave it to the user | Tried: Otto still shows 500 |
| Name placeholders by the origin row | It would rename every stored placeholder, and orphan every fill once |
| End the fill when its row goes | A student whose enrolment only pauses would lose her id |
| End it when a rival has the placeholder | Taken |

**Fix.** A fill of a linked placeholder that is a row's whole key names that row's origin row. `Erasures` ends it, as it does an erased value, in the phase after a rival's existence
is spelt under that placeholder. The fill is listed as an orphan while the rival is there. A placeholder that a `UNIQUE` value names keeps its fill.

**Cost.** One look-up of the alias for each such row. Fills of earlier releases, and those in a key of several columns, name no row: they still pass on, and are listed.

**Test.** `4-a-filled-id-stays-with-its-row`.
