# A new number amid an upgrade doubled a student

**Found by** a tester, on real peers.

**How it showed.** While one neighbour was still on format 14, a host's new number gave the student's upgraded home a second row. To delete the old one deleted her, once that neighbour was upgraded.

**Cause.** A peer derived its rows again only when all neighbouring campuses were connected, and edits did not wait for that.

**Fix.** `Restepping` waits for nobody. That alone made other peers list its waves as waiting for the absent campus, which `UpgradeTest` showed. Those waves are no transactions, so they now carry a flag, and their stuck parts get no notices (`Message.UPGRADE`).

**Test.** `EarlierReferencesTest`, `UpgradeTest`.
