# The console's Undo passed to another student's row

**Found by** the test run of clients.

**Symptom.** Under Conflicts the focus or the pointer is on one student's Undo. The page refreshes, and Enter takes back another student's correction.

**Cause.** A redrawn page finds a control again by its markup, and all Undo buttons of one transaction had the same.

**Fix.** Each button carries its row, as the Edit buttons do.

**Test.** `ConsoleUndoTest`.
