# An old copy had answered only in a hello

**Found by** `simulate`, seed 611494. A peer took a message, the connection broke, and its next hello said that the message was done. It was then put back from a plain copy of its disk, and lacked the row for good.

**Invariant.** A neighbour knows a state of this disk that is as late as all that it has heard from it.

**Cause.** Each frame names the disk's state, except a hello. But a hello answers messages too.

**Fix.** A hello names it as well, and leaves only after a sync.

**A wrong first fix** took that from every hello. An old copy's own hello then wiped out what would have told on it, and three kept cases failed. So it counts only within the run that was last heard. The first hello of a new run is still not covered.

**Test.** `an-old-copy-had-answered-only-in-a-hello`.
