# An accepted NULL stayed out of a triangle

**Found by** a tester who had not written the code.

**How it showed.** A laptop cleared a grade, its campus accepted that, and the two other campuses kept the grade.

**Cause.** An accepted NULL empties the inserted cell but keeps its edit. A copy that is sent on stood for as long as that edit did.

**Fix.** A value does not stand on a NULL (`Translation.stands`).

**Test.** `4-an-accepted-null-reaches-a-whole-triangle`.
