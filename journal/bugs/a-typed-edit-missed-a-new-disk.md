# What was typed during an upgrade missed a neighbour's new disk

**Found by** `UpgradePointTest`, once a recovery synced less often and its turns came at other times.

**Invariant.** What is sent to a neighbour once on a connection is sent again whenever the link forgets that connection.

**Cause.** The picture sent its copies from outside the core, and began anew at each connection. But the link also forgets a connection when its hello names a new life. So a neighbour that had lost its disk could end without them, and the loss of the typist's disk was then final.

**Fix.** `Deposits` sends them, beside all else that it must send again.

**Test.** `UpgradePointTest`, with `2-a-disk-is-lost-during-another-outage`.
