# A constant that a filter picks was dated by the row's insert

**Found by** the test run that played a term on schemas that differ.

**How it showed.** With one mapping for `g >= 5 -> 'pass'` and one for `'fail'`, a regrade lost to an older grade of another campus. A code that constants translate both ways could not be corrected.

**Cause.** A term without variables had no input, so the row's existence carried it.

**Fix.** The cells that the mapping's filters test are the inputs of its constants (`Inputs.operands`).

**Cost.** An edit of a tested cell makes every constant of the mapping new, so it beats an earlier correction of one.

**Test.** `5-a-constant-belongs-to-the-cell-that-picked-it`.
