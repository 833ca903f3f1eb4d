# A flat query with 300 lists was nested too deep

**Found by.** The test run of the clients.

**Symptom.** SQLite refused it.

**Cause.** Each list had become a `WITH` query, of which SQLite resolves only some hundred. That was to avoid its shared coroutine for `VALUES`.

**Fix.** Seeing a `WITH` is enough to turn that coroutine off, so the list stands beside one that is never read. Naming its columns `column1` failed, since a correlated `VALUES` names them otherwise.

**Test.** `QueryBoundsTest`, `queries.txt`.
