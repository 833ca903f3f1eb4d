# Reserved ids were answered before they were stored

**Found by** reading the code. `POST /v1/ids` could answer with ids from a block that a crash then made the peer forget. Only the random block of the next start kept them from being given again.

**Invariant.** Nothing is answered before what it has changed is on disk.

**Cause.** The request runs as a read, after the turn has written its batch. The sync came next, and the block was written a turn later.

**Fix.** The blocks are written at once, so that sync covers them.

**Test.** `ReservedIdsTest`.
