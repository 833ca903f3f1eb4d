# A sheet whose parents had long texts ended its receiver

**Found by** a tester who had not written the code.

**How it showed.** 1,000 short exams came for students with 1.2 MB each. The receiver ran out of memory, and again at its start.

**Cause.** The check of foreign keys read the parents, which no trial weighs. So the first [bounds in bytes](../work-in-bytes.md) missed it.

**Fix.** A heavy row that is only looked for leaves the heap again.

**Test.** `SmallHeapTest.aSmallSheetRefersToRowsWithLongTexts`.
