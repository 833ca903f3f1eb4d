# A computed value was dated by whichever column its expression named first

**Found by** the test run of plain use, in six shapes. The total that comes home split was found while tracing them.

**How it showed.** With no fault at all:

- North entered 41 points out of 50 and changed the maximum to 60. The percentage came home and replaced the 41 with 39.
- South corrected a percentage, and north never showed it, because the way back was written `m * q / 100`.
- A regrade of `oral` in `written + oral` lost to a correction of the total that was made before it.
- `coalesce(resit, grade)` counted as a default while the resit was NULL, so a later default replaced the grade.
- A corrected row of a grade scale changed the letters of old exams, and a student who moved kept the name of the old faculty.
- With a sum out and halves back, changing (10, 30) to (12, 30) ended as (12, 13).

**Cause.** `Rules.cell` chose one carrier for a cell when the mapping was compiled, and the new fact had that cell's source and kind, whatever had changed.

**Fix.** A column has one `Rule.Cell` for each input that may carry (`Carriers`), and a firing gives a fact only for the latest of them (`Precedence`).
`InputFlows` has the graph of inputs. On a cycle only the inputs on that cycle may carry, and a combined value is not taken apart for the origins that gave its parts.

**What failed.**

- A fact for every input mends the lost updates, but lets a distrusted value through under the other operand's author.
- Letting only inputs on the cycle carry lost `resit` in `coalesce(resit, grade)` when just the grade goes round: the result was a worse copy of the origin's own mark.
  Letting it always carry would overwrite a grade that was entered beside it. So such an input carries only over a grade that has come from the target (`Role.ADDED`),
  and never if it has a part in the rest of the cycle, as a maximum has.
- Stopping the halves only for origins that must have come through the target left (12, 13) within one peer, and for a laptop with a link of its own. A total now says that it was combined,
  and its halves are mere defaults for an origin whose parts can come another way.
- With no choosing cell on cycles, a corrected faculty name followed its student to her next faculty, and renamed that. A choosing cell now counts on a cycle that only copies. On one that converts it **still does not**:
  the converted name would come home under the stamp of the move, and replace the original.
- A choosing cell that also counted for inserts would make each exam a source of its course's credits, which `Runs` exists to prevent. It counts for updates only.

**Cost.** A cell with *n* inputs is matched *n* times. Every rule's tokens have changed.

**Tests.** `5-a-computed-value-belongs-to-its-latest-input`, `5-a-new-parent-brings-new-values`, `4-a-percentage-comes-home-as-the-points-that-were-entered`,
`4-a-total-is-not-taken-apart-for-those-who-entered-its-parts`, `4-a-column-that-only-the-host-has-changes-the-grade-at-home`, `4-a-new-scale-changes-no-letter-at-home`, `4-a-guess-at-the-parts-of-a-total-replaces-none`, `4-a-corrected-name-does-not-rename-the-next-parent`, `ExpressionSeedsTest`.
