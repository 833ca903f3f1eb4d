# An upgrade in place did not list the rows that it changed

**Found by** reading the manual against the code.

**How it showed.** Rows that an earlier release had derived wrongly changed or went, and `changed-by-upgrade.csv` was written only for formats up to 9.

**Cause.** The new engine cannot compute what the old one showed, and what neighbours derive again arrives like any other wave.

**Fix.** The old copy for SQL is compared with the engine before it is thrown away (`OldCopy`). After that, a step is listed if one of its waves changes something before its own stamp, which no edit does (`ChangedByUpgrade`). A flag would be plainer, but a message has no bit left.

**Limits.** Without a copy for SQL the first part is missing, and the log says so. A step that is prepared on disk is not listed. One that also shows an edit lists that too.

**Test.** `WrongRowsTest`.
