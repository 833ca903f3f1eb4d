# A popular placeholder's real id ended the peer

**Found by** a tester who had not written the code.

**How it showed.** A neighbour's one row gave an id to a placeholder in 100,000 rows of 10 kB.

**Cause.** The write weighed one row, so one trial took in all rows with that placeholder. So did the search for children of the former id, and history.

**Fix.** A trial that has no room for the related rows hands over to `LargeStep`, which pages through their keys. The two searches let rows go that they do not keep. See [work in bytes](../work-in-bytes.md).

**Test.** `SmallHeapTest.aPopularPlaceholderGetsItsRealId`.
