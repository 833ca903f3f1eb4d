# A late third entry hid a renumbered student

**Found by** a tester of that day's fixes.

**How it showed.** An office renumbered two entries of Ada. A third entry came late under the old number, and she vanished.

**Cause.** An entry that left took the birth of a copy which had left before it.

**Fix.** It goes by a birth that is still supported. See [the design](../what-an-author-saw.md).

**Test.** `4-a-late-third-entry-leaves-a-renumbered-student-alone`
