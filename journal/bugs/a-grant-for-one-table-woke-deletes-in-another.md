# A grant woke the deletes of another table

**Found by.** The test run of the operator's tools.

**Symptom.** North let south delete notes. South tidied away its copy of an exam. When north later let it delete exams too, the exam went at home, even if south had undone its delete.

**Cause.** A delete was logged as an erasure if the origin listed the deleter for any table, while an undo asked about that row's table. The undone case was a regression: before, such an undo was refused.

**Fix.** Both ask `Policy.mayErase`, which goes by the table in which the origin entered the row.

**A regression of that fix**, found by the next test run. A value that south typed into a row from north names north's row, so the name of north's table was looked up in south's trust. A grant for the right table
erased nothing, and one for a namesake did. Where the row names no table of the value's origin, `mayErase` now goes by those of its tables that reach the deleter's.

**Still open.** A delete that was logged as an erasure is judged by the origin's list of today. So withdrawing a grant brings its rows back, and giving it again erases them,
[unless the delete was undone](a-second-grant-erased-what-an-undo-had-brought-back.md). Deletes of earlier releases are erasures under a grant for any table.

**Test.** `DeletesBeforeAGrantTest`.
