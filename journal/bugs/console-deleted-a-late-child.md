# The console deleted a child that came after its last count

**Found by.** The test run of the console.

**Symptom.** An exam that was entered between the question and the commit went with its student.

**Cause.** A commit could expect rows, but not that there are no others.

**Fix.** A delete may ask that actions reach only expected rows, and the console expects those that it has counted. A bare number would miss a child that replaces another. A delete in doubt is repeated with its first list, since its id would otherwise count as reused. At first the console said "at least" past 1,000 children in a table, and sent no list, so the bug stayed there.
It now lists them all.

**Cost.** A delete that reaches over 50,000 rows is refused in the console, and needs SQL.

**Test.** `ConsoleKeepsEditsTest`, `ConsoleAfterFaultsTest`.
