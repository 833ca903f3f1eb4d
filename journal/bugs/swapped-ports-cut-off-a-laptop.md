# Two peers could not swap their ports

**Found by** the test run of field laptops.

**Seen.** After `apply`, both peers kept their old link ports while a laptop took up the new ones, and so called the wrong peer.

**Cause.** Each peer tried its new address once, while the other still had it, and at once went back to its old one.

**Fix.** A peer that moves keeps its old addresses free, and tries the new ones for four seconds (`Service.reopen`).

**Cost.** A move to an address that stays taken leaves the peer closed for those four seconds.

**Test.** `OverlappingCommandsTest.twoPeersSwapTheirLinkPorts`.
