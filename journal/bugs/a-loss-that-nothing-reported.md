# A loss that nothing reported

**Found by** reading the limits against the rule that a peer is never `ready` with less than it has acknowledged, unless it says so.

**How it showed.** A campus and its only keeper lost their disks together. Both came back `ready`, without the transactions that no mapping had sent on.

**No fix brings those back**, nor can anybody name them: every disk that knew of them is gone. More keepers would only raise the number of disks that it takes.

**What can be known** is that a keeper was not whole. A peer that has started over says so in its greetings to each neighbour, until that one has deposited its whole log again. A recovery that
hears this names the keeper under `lost_with`, for 30 days. Going by which neighbours recover at the same time would miss one that has just finished, and has not been given the log yet.

**Cost.** Nine bytes in a greeting, and two more greetings after a refill. The status also names a keeper that had nothing, or whose share came back from further off. It does not name one that was retired or revoked while the disk was lost.

**Test.** `ReportedLossesTest`
