# Open: a step that must be held has all its rows in the heap

**Found by** a reading of the code, beside [work in bytes](../work-in-bytes.md).

**How it showed.** A sheet lands on rows with long texts, and one of its grades breaks a `CHECK`. The receiver runs out of memory.

**Cause.** `LargeStep` pages only through a step that has no fault. Finding the culprit and its footprint takes one trial of all rows.

**Fix.** None yet. The culprit could be sought among the faulty rows alone, and the footprint be gathered a page at a time.

**Test.** `SmallHeapTest.aSheetThatLandsOnRowsWithLongTextsIsHeld` is expected to fail.
