# The console explained wrongly

**Found by** a tester who had not written the code.

**Seen.** Why drew a route that the value had not taken, and former values like present ones. An orphan had no reason and no button, and could not be undone once its row was entered again. Back lost the page of holds, and the offline switch its focus.

**Cause.** A route is a guess until each peer on it has answered, and the page kept the guess. A reason was sent only together with a transaction. An undo counted edits of any row under its key.

**Fix.** The page follows the answers as `Trail` does. An orphan's undo heeds only edits of its own row.

**Test.** `ConsoleExplainsTest`.
