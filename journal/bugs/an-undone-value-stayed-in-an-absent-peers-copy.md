# An undone value stayed in an absent peer's copy

**Found by** a tester who had not written the code. The undone NULL was found by another tester's random stories.

**How it showed.** An offline undo did not show at its author. In a triangle an undo waited for the absent third peer, and that of a NULL showed without its grade, which format 11 had got right.

**Cause.** What an undo brings back is older than the undone value, which the other routes still give.

**Fix.** An undo ends those copies at its author, and at the neighbours that have the row straight from there (`UndoneCopies`). Further on nobody can tell it from a route that has closed, so it waits, which the undo of a NULL now does too.

**Test.** `3-an-offline-undo-shows-at-its-author`, also `-in-a-triangle`; `4-an-undone-regrade-goes-while-a-third-peer-is-away`, `4-an-undone-null-goes-while-a-third-peer-is-away` and `2-an-undone-null-waits-beyond-a-diamond`. Ending the only copy at its author first left the cell empty, which a tester found (`3-an-offline-undo-empties-no-cell`). That copy now stays, and [readers see the older value](an-offline-undo-had-no-value-to-bring-back.md). The undo of a correction still waits: `4-an-undone-correction-goes-while-a-third-peer-is-away` is a known gap.
