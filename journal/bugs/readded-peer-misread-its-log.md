# A retired peer came back with other columns, and misread its log

**Found by.** The test run of changes

**How it showed.** Grade and room were swapped at every peer.

**Cause.** A change was checked only for the peers in both definitions, while neighbours still kept the retired peer's log.

**Fix.** `.applied` keeps the last schema of each retired peer, and a peer of that name must fit it.

**Test.** `StartsTest.aRetiredPeerComesBackOnlyWithASchemaThatFitsItsLog`
