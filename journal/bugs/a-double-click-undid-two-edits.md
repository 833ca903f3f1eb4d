# A double click undid two edits

**Found by** the test run of the clients, in a real browser.

**Symptom.** Under Conflicts, a double click on Undo also took back the next row's correction. An undo cannot be undone.

**Cause.** The list was drawn again between the clicks, and the next row's button came under the pointer.

**Fix.** An Undo button acts only on the first click of a series. Other buttons stay as they are, since quick clicks on Next are meant.

**Test.** `ConsoleUndoTest.aDoubleClickTakesBackOneEdit`, which sends the second click as an event, so that it does not depend on the browser's timing.
