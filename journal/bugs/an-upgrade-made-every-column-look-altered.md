# An upgrade made every column look altered

**Found by** a tester who had not written the code. A number was corrected, and the table got a `VACUUM FULL`, while `attach` was stopped for its upgrade. The other campus's row was deleted, and entered without its unshared columns.

**Cause.** The log is followed only for columns whose versions are as they were noted. Format 12 had noted those of keys alone, and format 11 none. Reading on showed the same loss without an upgrade, in a partitioned table: a partition's new file may be a truncation, of which the log says nothing.

**Fix.** What is older than the earlier release's last write counts as unaltered (`Alterations.takeOver`). That misses an `ALTER COLUMN` that this release had not yet noticed, whose rows are then paired by key. In a partition with a new file, each insert in the log ends any earlier row under its key, which is right whether or not it was truncated.

**Test.** `AttachedUpgradeTest`, and `AttachedMigrationsTest.theLogTellsAPartitionsRowsApartAlsoIfItHasANewFile`.
