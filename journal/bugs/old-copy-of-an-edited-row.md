# A transaction read an old copy of a row that it had edited

**Found by.** The second test run of the clients.

**Symptom.** After one cell was updated, later statements missed another client's update of a different cell, and copied the old value.

**Cause.** Pending rows are whole rows. Only what the statements that edited a row had named was expected of it.

**Fix.** The columns are gathered for each table, from all statements up to the last edit, and expected of every changed row. Sending only the changed cells would need a new form of pending row at the peer.

**Cost.** More commits are run again. Until the commit a `SELECT` still prints the old cell, as if the row were locked.

**Test.** `ShellTransactionsTest.nothingIsMadeOfAnOldCopyOfAnEditedRow`.
