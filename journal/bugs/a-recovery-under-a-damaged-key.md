# A recovery ran under a damaged key

**Found by** a tester who had not written the code.

**How it showed.** With one wrong bit in `peer.key`, a peer on an empty disk took all its rows from everybody. With one in `network.key`, its invented ids got other names.

**Cause.** Only a store vouched for the keys.

**Fix.** `keys.sha256` does too. It is written with new credentials, and for older ones at the first start on their store.

**Test.** `SnapshotsTest.anEmptyDiskIsNotRecoveredUnderADamagedKey`.
