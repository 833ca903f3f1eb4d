# A step that had to be held had all its rows in the heap

**Found by** a reading of the code, beside [work in bytes](../work-in-bytes.md).

**How it showed.** A sheet lands on rows with long texts, and one of its grades breaks a `CHECK`. The receiver runs out of memory.

**Cause.** `LargeStep` pages only through a step that has no fault. Finding the culprit, trying the hold again and lifting it each take one trial, which kept all its rows. So did its faults, the step's list of changes, and the histories that are compared after it.

**Fix.** The trial [lets go of its rows](../trials-and-fan-outs-in-a-bounded-heap.md) and reads them again. Faults name rows by their keys. Changes and the histories' long texts go to the disk as they come.

**Test.** `SmallHeapTest.aSheetThatLandsOnRowsWithLongTextsIsHeld` and `aHeldSheetHasAFaultInEachOfItsRowsWithLongTexts`. Each holds, restarts and lifts.
