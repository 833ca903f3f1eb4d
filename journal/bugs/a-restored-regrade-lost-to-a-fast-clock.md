# A restored peer's regrade lost to its own earlier one

**Found by** a tester who had not written the code.

**How it showed.** Some peer's clock had been ahead since the backup.

**Cause.** The lost log had followed that clock, and the restored one began from the backup's.

**Fix.** `.last-version` has the clock too, and a restored store goes on from there. **Still open** where that file is lost too, as on a new bundle: the scenario `2-a-restored-peers-regrade-follows-a-fast-clock`.

**Test.** `SnapshotsTest.itsEditsAreLaterThanAllThatTheLostFolderHadSeen`.
