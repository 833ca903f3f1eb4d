# An empty disk drops the rows of a retired neighbour

**Found by** a tester who had not written the code.

**How it showed.** A neighbour is retired with `--keep-rows` while a peer recovers from an empty disk. Its rows also leave the healthy peers beyond.

**Cause.** The recovering peer never had them, and its repair takes back all that it does not say again.

**Fix.** The repair names the retired neighbours whose rows it lacks. Each peer beyond logs the leftovers whose routes lead back to one of those, under a feed of their own (`RetiredRows.keepAmong`), as it would a retired neighbour's. Keeping them under the relay's feed would have logged them again at its next recovery.

**Limit.** The empty disk itself stays without them. The peers beyond have only translations, and the deposits are under the retired peer's key.

**Test.** `KeptRowsTest.thoseBeyondAnEmptyDiskStayToo` and the three after it.
