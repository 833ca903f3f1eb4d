# An empty disk drops the rows of a retired neighbour

**Found by** a tester who had not written the code.

**How it showed.** A neighbour is retired with `--keep-rows` while a peer recovers from an empty disk. Its rows also leave the healthy peers beyond.

**Cause.** The recovering peer never had them, and its repair takes back all that it does not say again.

**Open.** The peers beyond have only translations, and the neighbour's deposits are under its own key. They would have to keep what the repair takes back.

**Test.** `KeptRowsTest.thoseBeyondAnEmptyDiskStayToo`, expected to fail.
