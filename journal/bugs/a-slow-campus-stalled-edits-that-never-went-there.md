# A slow campus stalled edits that never went there

**Found by** a tester, with four scripts on real peers.

**How it showed.** A third campus was busy with a fan-out, short of processor time, or importing behind a slow line. Edits that never go there were 29 to 37 s late, also those of an origin from which nothing leads there. Their holds named a healthy peer.

**Cause.** A neighbour that said that it was busy was waited for without a limit. An origin seals in order, so one open message kept back all its later transactions, and whatever was made from those. It also has one window for all its commits.

**Fix.** `SlowNeighbours` makes a link's open messages stuck after five seconds, while the link stays awaited. Once over 4,000 changes are stuck like that, only the commits of the tables that go there wait. [The options and what is left](../slow-neighbours.md).

**Test.** `SlowNeighbourTest`, and `OverloadTest.aBusyNeighbourDelaysNothingThatDoesNotGoThere`, which had been expected to fail. The four scripts pass.
