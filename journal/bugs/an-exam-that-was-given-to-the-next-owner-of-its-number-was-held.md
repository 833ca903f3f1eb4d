# An exam that was given to the next owner of its number was held

**Found by** a tester who had not written the code.

**How it showed.** One transaction passed a number on, and moved another campus's exam to its new owner. The exam was then held.

**Cause.** The cascade and the move left the exam's key as it was, so nothing was logged, and it looked [as if it had changed hands](../passed-keys.md).

**Fix.** Such a move is logged as a correction that confirms the key.

**Test.** `4-an-exam-is-given-to-the-next-owner-of-its-number`.
