# Open: an undone grade stays behind a held one

**Found by** a tester who had not written the code.

**How it showed.** Home regraded two exams, and a laptop then gave one a grade that the board holds. Home undid its regrade. The board took it back in the other exam only.

**Cause.** A hold keeps the value that the held one has replaced. At home the undo changes nothing in that cell, so nothing of it is sent.

**Fix.** None. The sender would have to tell of undone values that no longer win.

**Test.** `2-an-undo-shows-whole-behind-a-held-grade` is a known gap.
