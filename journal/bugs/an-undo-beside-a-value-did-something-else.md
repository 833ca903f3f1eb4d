# An Undo beside a value did something else

**Found by** a tester who had not written the code.

**Seen.** On Conflicts, the Undo beside a grade that had lost to an own insert deleted the exam at every peer. On Why, the Undo of a deleted student left her enrolment deleted.

**Cause.** The button undid, in that row, whichever own transaction a source named.

**Fix.** There is none where it would take the row's only insert, and it asks before it takes one of several. If the history shows that the transaction took other rows' references to this one, it asks, and undoes all of it (`scope.js`).

**Test.** `ConsoleUndoScopeTest`.
