# Later statements did not see cascades or fills

**Found by.** The test run of SQL and files, and the test run that worked as a registrar.

**Symptom.** After a change of keys in `BEGIN ... COMMIT`, two students got each other's grades, and a delete of students without exams took those with exams.

**Cause.** The rows that the command sends along with a query were only those that a statement had named. The peer applied the edits after the actions.

**Options.** A trial run at the peer would show everything, but needs a turn of the engine for each statement, and cannot run a state that breaks a constraint. Refusing every read after an action would refuse plain scripts.

**Fix.** `shell.Actions` reads the children between two statements and adds them to the pending rows. Where that cannot be exact, the table is closed to later statements. Rows that follow a fill may merge, and are named by their old keys until the commit, so `shell.Fills` refuses a statement on a table that has such rows.

**Cost.** A query for each foreign key with an action between two statements. A transaction that fills an id cannot go on to read its children.

**Test.** `ShellTransactionsTest`, which also compares a random script in one transaction with the same in many.
