# The parent of a held import ended the peer

**Found by** a tester who had not written the code.

**How it showed.** The term arrived for which 100 large sheets were held, and the peer ran out of memory.

**Cause.** A step lifted 256 holds, whatever their size.

**Fix.** `StepRoom` weighs their rows. See [work in bytes](../work-in-bytes.md).

**Test.** `SmallHeapTest.aHeldImportOutlastsAStartAndShowsWithItsParent`.
