# A query in a transaction printed old cells of a row that it had edited

**Found by.** The test run of the clients.

**Symptom.** Another client's acknowledged update of another column did not show.

**Cause.** The pending row was sent whole, as it was first read.

**Fix.** A query reads the stored rows again, and lays only the written cells over them. That costs one more request for each 5,000 values of their keys.

**Test.** `ShellTransactionsTest`.
