# A held import ended the peer at each start

**Found by** a tester who had not written the code.

**How it showed.** With 100 held sheets of 1,000 rows of 10 kB, a peer ran out of memory before it opened a port.

**Cause.** A start tried 1,024 holds at once, whatever their size.

**Fix.** A start puts them all off, and takes up as many at a time as `StepRoom` admits. See [work in bytes](../work-in-bytes.md).

**Test.** `SmallHeapTest.aHeldImportOutlastsAStartAndShowsWithItsParent`.
