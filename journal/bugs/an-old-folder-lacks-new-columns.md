# An old folder lacks new columns (open)

**Found by** trying other shapes of [an old folder](an-old-folder-rounded-grades.md).

**Seen.** After a column is added or renamed, a clerk's `sql` and `import` say that there is no such column, until she is given `peers/` again.

**Cause.** They ask the peer only for the types and defaults of the columns that their folder has. The peer describes to a person just what she may read, which is not enough to make her tables from.

**Test.** `OutdatedFolderTest.aColumnThatTheFolderLacksCanBeWritten`, expected to fail.
