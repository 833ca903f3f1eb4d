# A row of over 64 MiB cut its link for good

**Found by** a tester who had not written the code.

**How it showed.** A row with two texts of 35 MB was acknowledged. Neither it nor any later edit reached the neighbour, and nothing was listed. A log entry of that size did the same as a deposit.

**Cause.** Only the reader had a limit on frames, and the message stayed first in its queue.

**Fix.** A connection sends a long frame in pieces of 4 MiB. The queues are as they were, so a link that is already cut heals at the upgrade.

**Test.** `LinksTest.carriesFramesOfEverySizeInOrder`.
