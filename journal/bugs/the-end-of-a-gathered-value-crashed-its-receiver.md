# The end of a gathered value crashed its receiver

**Found by** the fixer of row identity, who played the scenarios before changing anything. No release has it: it came with [the cure for an added mapping](an-added-mapping-took-shown-rows-away.md).

**How it showed.** North deleted an exam that stated its course's title. South, whose `exam` has fewer columns than its `course`, failed with an `IndexOutOfBoundsException`.

**Cause.** An exam's record keeps the derivations of its gathered course. `MappingStarts` asked whether their columns are `NOT NULL` in the exam's table. Where that had enough columns, it got the answer for another one.

**Fix.** It asks the table that the derivation is for.

**Cost.** None.

**Tests.** Seven scenarios failed, among them `3-an-old-fill-yields-to-an-own-row` and `4-a-corrected-title-reaches-flat-exams-at-home`.
