# The console's Undo brought back a cleared remark unasked

**Found by** a tester who had not written the code.

**How it showed.** One edit regraded an exam and cleared its remark. The Undo beside the grade took back both, with no question.

**Cause.** The console took an edit's cells from `why`, which lists no NULL.

**Fix.** It also takes them from the row's history.

**Test.** `ConsoleUndoScopeTest`.
