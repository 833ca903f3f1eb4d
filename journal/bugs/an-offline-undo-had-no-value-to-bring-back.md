# An offline undo did not show, or left its cell empty

**Found by** testers who had not written the code.

**How it showed.** A peer undid its regrade while it, or a third campus, was away. Behind a relay, or after the student had got a new number, the grade stayed. After home had undone a later regrade or a delete, the cell was empty.

**Cause.** A neighbour goes on giving the replaced value only while it remembers having said it. Otherwise it gives the echo or nothing, until it hears of the undo.

**Fix.** Until then readers see what that neighbour gave before the regrade (`UnansweredUndos`), unless it has taken that back since. A tester found that exception missing (`3-an-offline-undo-brings-back-no-undone-value`). Putting the value into the undo's own event was considered: mappings would then pass it on, and a wrong guess of its source would stay for good.

**Test.** `3-an-offline-undo-shows-behind-a-relay`, `3-a-second-undo-shows-the-first-grade-while-a-third-peer-is-away`, `3-an-offline-undo-shows-after-its-exam-has-moved-or-returned`.
