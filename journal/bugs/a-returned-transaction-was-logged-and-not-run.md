# A transaction that came back was logged, and not run

**Found by** the simulator, on its first 600 seeds with several lost disks.

**How it showed.** A campus and its neighbour were restored. The campus came back `ready` with all its transactions in its log, and without the rows of one of them, for good.

**Invariant.** The rows follow from the whole log.

**Cause.** A deposit that a keeper further off gives back may come at any time. Whether it was too late was judged when its frame was decoded, by the stage alone. The log is read again
within the first stage, over many turns, and an errand is carried out after the turn's share of that. So a page could join the log behind the reader.

**Fix.** It is judged as the page joins the log, by how far the reader has come. The new start is noted in the same write, since the log no longer shows that it lacked anything.

**Test.** `RelayedDepositsTest.oneThatComesBackWhileTheLogIsReadAgainGetsItsRows`
