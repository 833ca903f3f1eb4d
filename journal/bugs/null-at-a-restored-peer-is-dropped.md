# A NULL at a restored peer lost to an earlier value

**Found by** the test run of the clients' record.

**How it showed.** North corrected a 5 to 9, was restored from a backup with the 5, and cleared the grade. After recovery the 9 showed everywhere.

**Cause.** A NULL logs no value, only markers against what its author saw. The 9 came back from the neighbours' deposits, and nothing ended it.

**Options.** Listing the rows that both histories have edited would only report the loss. Letting every marker cut earlier own values would change what stored logs mean,
and would miss a cell that was NULL in the backup.

**Fix.** Setting a cell to NULL also logs a clearing marker, which cuts this peer's earlier updates of that cell in that origin row.

**Cost.** One entry for each cleared cell.

**Test.** `1-an-old-copy-clears-a-grade`.
