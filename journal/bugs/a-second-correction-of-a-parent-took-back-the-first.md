# A second correction of a parent took back the first

**Found by** the properties.

**How it showed.** South corrected a course's title, which went home in two exams. One enrolment ended, and south corrected the title again. That exam had its very first title back.

**Cause.** The second patch cut the first, and was sent only with the children that were still there.

**Fix.** A patch of such a cell beats this peer's earlier one and does not cut it. Sending the new one to the former children instead was dropped on paper: one of them may have moved to another course since.

**What failed.** A corrected code comes back as a course of the new name, which is unified with the old one and rests on the correction.

- With the first code left uncut, south showed both courses. So a `UNIQUE` cell is still cut.
- The second patch was logged in that echo, and went with it. It is now logged where the row needs no own patch, and so are its children. It goes to the echo too, or the edit would not show at once.
- The host then recalled the echo's id by itself, which beat the one that the patch needed. It now recalls nothing that has come of an own patch.

**Cost.** The earlier title travels on as a loser.

The undo of a corrected code [was refused at first](the-rename-of-a-gathered-key-cannot-be-undone.md).

**Tests.** `4-a-title-that-is-corrected-again-stays-at-home`, `4-a-code-that-is-corrected-again-reaches-home`, and the same under a filled id.
