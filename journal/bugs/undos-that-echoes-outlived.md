# Undos that an echo outlived

**Found by** a tester who played other shapes than student, course and exam, and one who read the fixes.

**How it showed.** An undone status stayed at home on a ring. An undo changed nothing in two tables that a peer keeps in step. An undone examiner stayed on a triangle or a square with ids.

**Cause.** An undo emptied a cell that a cycle tests. A mapping and its inverse counted as a recursion. And a reference by id is sent even as an echo, so two echoes kept each other.

**Fix.** `UndoneCopies` leaves a tested cell, and `RecursionFinder` knows inverses. A copy of a copy of a reference is sent as replaced, and vouches for no return.

**Tests.** `4-an-undone-status-goes-round-a-ring`, `4-an-undo-counts-in-two-tables-that-a-peer-keeps-in-step`, `4-an-undone-examiner-goes-on-a-square`.
