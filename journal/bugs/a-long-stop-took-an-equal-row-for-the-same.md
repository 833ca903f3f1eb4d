# A long stop took an equal row for the same

**Found by** reading the code. Another campus deleted a row and entered one with its values, and the peer no longer had those steps. The new row got the unshared columns, waiting edits and waiting children of the old.

**Cause.** Only values told the rows apart.

**Fix.** PostgreSQL notes the highest stamp that has arrived. A row is a later one if its key has been empty since then, and all its inserts are later and other peers' (`LaterRows`). That reads the history of the stop once for each table that has waiting commits, and once for each with unshared columns. Values still decide for an insert with an earlier stamp, and for a delete and an insert in one transaction.

**Test.** `AttachedAfterLongStopTest`.
