# The right keys were refused after a start with a damaged one

**Found by** a tester who had not written the code.

**How it showed.** A start on an empty disk said to put back a good copy of `peer.key`. With that copy, the folder was said to need other keys.

**Cause.** The new folder was tied to the keys before they were checked.

**Fix.** `DataFolder.tieTo` checks them first.

**Test.** `SnapshotsTest.anEmptyDiskIsNotRecoveredUnderADamagedKey`.
