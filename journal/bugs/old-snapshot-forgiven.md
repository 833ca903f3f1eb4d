# An old snapshot went unnoticed, or waited for ever

**Found by.** The test run of backups, and the test run of power cuts and starts

**How it showed.** A snapshot that was put back after a joint recovery stayed ready without acknowledged rows. One taken during a recovery never
became ready.

**Cause.** All turns up to a number were forgiven, although a joint recovery counts turns from 1 again. A gathering peer forgave whatever a neighbour
had seen, also a later state of that same recovery.

**Fix.** A version names its life. Earlier lives are forgiven, and nothing else is.

**Test.** `NewLifeTest.aSnapshotIsNoticedAfterAJointRecovery` and `aSnapshotFromARecoveryRecoversAgain`
