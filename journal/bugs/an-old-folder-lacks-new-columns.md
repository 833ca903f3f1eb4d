# An old folder lacked new columns

**Found by** trying other shapes of [an old folder](an-old-folder-rounded-grades.md).

**How it showed.** After a column was added or renamed, a clerk's `sql` and `import` said that there was no such column. They also went by the old rules.

**Cause.** They asked the peer only for the types and defaults of the columns that their folder has.

**Fix.** A digest tells whether the peer runs the folder's tables. If not, they are made from its description (`TablesInForce`). That has only what a person may read, so her pending rows need no other column.

**Test.** `OutdatedFolderTest`, `ClerksCommandsTest`.
