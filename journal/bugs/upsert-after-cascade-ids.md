# An upsert after a cascade replaced a generated id, or got none

**Found by.** The test run of the API.

**Symptom.** A moved exam got a new token, and a new one got NULL.

**Cause.** `IdFiller` decided before the edits ran whether an upsert would insert, from a model of its own that lacked the actions.

**Fix.** The model is gone. Each edit gets its ids just before it runs, from the editor's rows.

**Test.** `ShellTransactionsTest.anUpsertGetsAnIdOnlyIfItsRowIsNewAfterTheActions`.
