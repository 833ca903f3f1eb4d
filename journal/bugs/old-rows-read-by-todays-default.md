# Changing a default rewrote or hid the rows that are older than the column

**Found by.** The test runs of changes and of power cuts and starts

**How it showed.** After `DEFAULT 5` became 6, only the rows from before the column had 6. After the default of a `NOT NULL` column was dropped, they
were all held, and a laptop that was away did not start.

**Cause.** Each reading of an old transaction gave it today's default.

**Tried.** Rewriting the log's pages was dropped on paper, since the deposits would keep the old width. A page for the new column would be missing at
a peer that never ran the first definition.

**Fix.** `.applied` keeps the default that a column had before its first change, and the log is read with that. So it outlasts a lost disk, and a peer
that missed the column's first definition agrees.

**Test.** `DefaultsTest`
