# A recovering campus needs a laptop twice

**Found by** a tester who had not written the code.

**How it showed.** With 5,000 grades on it, `waiting_for` drops the laptop, and names it again once the other neighbours have been there.

**Cause.** A recovery takes no rows until it has its whole log, and a link holds 256 KiB.

**Open.** Early messages need a place on disk and an answer of their own. A wider window would only move the limit into the heap.

**Test.** `KeepersTest.aLaptopWithManyRowsNeedOnlyComeOnlineOnce`, expected to fail.
