# A small sheet ended a receiver whose rows had long texts

**Found by** a tester who had not written the code.

**How it showed.** 500 grades came for rows with 1 MB of text each. The receiver ran out of memory, and again at each start.

**Cause.** Arrivals were cut by what they carry, and not by the rows that they land on.

**Fix.** A message is stored over several turns. Its rest is a job on disk, which keeps its answer open. See [work in bytes](../work-in-bytes.md).

**Test.** `SmallHeapTest.aSmallSheetLandsOnRowsWithLongTexts`, and `HeavyRowsTest`, which stops the receiver amid the message.
