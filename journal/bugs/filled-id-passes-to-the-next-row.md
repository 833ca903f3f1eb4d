# A filled id passed to the next row with that key

**Found by** the test run of plain use.

**How it showed.** South filled in 500 for north's student 1, Ines. North deleted her and entered Otto as student 1. He was person 500.

**Cause.** A linked placeholder is named by the key at the origin, and a fill bound it for good.

**Options.**

| option | outcome |
|---|---|
| List the fill, and leave it to the user | Tried: Otto still shows 500 |
| Name placeholders by the origin row | It would rename every stored placeholder, and orphan every fill once |
| End the fill when its row goes | A student whose enrolment only pauses would lose her id |
| End it when a rival has the placeholder | Taken |

**Fix.** A fill of a linked placeholder names its row's origin row. `Erasures` ends it, as it does an erased value, in the phase after a rival's existence
is spelt under that placeholder. The fill is listed as an orphan while the rival is there. A placeholder that a `UNIQUE` value names keeps its fill.

**Cost.** One look-up of the alias for each such row. At first that was done only for a key of one column. Fills of earlier releases name no row: they still pass on, and are listed.

**Tests.** `4-a-filled-id-stays-with-its-row` and `4-a-filled-id-in-a-wider-key-stays-with-its-row`.
