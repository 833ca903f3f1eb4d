# A grant woke the deletes of another table

**Found by.** The tester of the operator's tools.

**Symptom.** North let south delete notes. South tidied away its copy of an exam. When north later let it delete exams too, the exam went at home, even if south had undone its delete.

**Cause.** A delete was logged as an erasure if the origin listed the deleter for any table, while an undo asked about that row's table. The undone case was a regression: before, such an undo was refused.

**Fix.** Both ask `Policy.mayErase`, which goes by the table in which the origin entered the row.

**Still open.** A delete that was logged as an erasure is judged by the origin's list of today. So withdrawing a grant brings its rows back, and giving it again erases them,
also if the delete was undone in between. Deletes of earlier releases, and those of a gathered row, are erasures under a grant for any table. A cure would have to pass over erasures that an undo has ended, in the engine and the reference. It has not been tried.

**Test.** `DeletesBeforeAGrantTest`, whose case of two grants is expected to fail.
