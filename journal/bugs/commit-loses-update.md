# A COMMIT destroyed an update of a row that it had read

**Found by.** The test run of SQL and files.

**Symptom.** A row was copied to an archive and deleted. Another client's new grade, acknowledged in between, was in neither table.

**Cause.** The expect of an edited row had only the columns that the editing statement named.

**Fix.** It now has the columns that earlier queries of that table named too, also for rows that a cascade takes. That leaves a change between the query and the edit, which no expect can state, since nobody knows which rows a query has read. So such a transaction is run once more at its commit, and goes in only if the edited rows were the same in both runs.

**Cost.** Those transactions run twice, and at the prompt a `COMMIT` fails if an earlier `SELECT` of the edited table would now print other rows.

**Test.** `ShellTransactionsTest`.
