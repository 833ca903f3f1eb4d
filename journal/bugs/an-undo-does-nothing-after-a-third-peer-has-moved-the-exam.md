# Open: an undo does nothing after a third peer has moved the exam

**Found by** a tester who had not written the code.

**How it showed.** One campus entered an exam, a second regraded it, and a third moved it to another student. All accepted each other's deletes. The undo of the regrade got a 200, and changed nothing.

**Cause.** By reading: `Undoing.requireNotTakenOver` looks for a deleted life, which only the row's origin has.

**Fix.** None tried.

**Test.** `4-a-regrade-is-undone-after-a-third-peer-has-moved-its-exam` is expected to fail.
