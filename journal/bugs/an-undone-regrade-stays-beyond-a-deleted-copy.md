# Open: an undone regrade stays beyond a deleted copy

**Found by** a tester who had not written the code.

**How it showed.** Once the host had deleted its copy, home's undo or NULL never took effect at the board.

**Cause.** Probably the host's ghost goes on returning the values that it had at the delete.

**Fix.** None yet.

**Test.** The scenario `4-an-undo-passes-a-peer-that-has-deleted-its-copy` is a known gap.
