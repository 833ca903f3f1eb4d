# A restored peer's regrade lost to its own earlier one

**Found by** a tester who had not written the code.

**How it showed.** Some peer's clock had been ahead since the backup.

**Cause.** The lost log had followed that clock, and the restored one began from the backup's.

**Fix.** `.last-version` has the clock too, and a restored store goes on from there. Where that file is lost too, the recovery enters the restored peer's value again if the lost disk's stamp is still in the future (`OvertakenUpdates`).

**Still open** once the time of that stamp has come. The two logs are then just those of a restored copy that was regraded first, and of an original that ran on and was regraded later. There the later stamp must win.

**Test.** `SnapshotsTest.itsEditsAreLaterThanAllThatTheLostFolderHadSeen`, the scenario `2-a-restored-peers-regrade-follows-a-fast-clock`, and `TwoHistoriesTest`, in which `alsoOnceThatTimeHasCome` is expected to fail.
