# A changed default blanked the rows from before an upgrade

**Found by** the test run of a hasty operator.

**How it showed.** d496f29 had added a column with a default. After the upgrade the default was changed, and then `.applied` was lost, or the peer went back to the old release and was upgraded again. The column was NULL in old rows, downstream too.

**Invariant.** The store says which default its old rows were given, and they have that one.

**Cause.** The store noted only the columns that it saw come. For others the folder decided at each start, and could change its mind. The old default was then ended as outdated, and nothing gave the new one, since the definition had not changed.

**Fix.** A first default that only the folder knows is noted in the store, once. The log is then read again, in case the rows were given another.

**Cost.** That one reading, in the background, for each default that is changed for the first time.

**Test.** `DefaultsTest.alsoIfTheColumnCameWithALostDiskAndTheRecordOfDefinitionsIsLostLater`. The way back to d496f29 needs that release, and was played only by the test run's script.
