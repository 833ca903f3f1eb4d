# One row of an INSERT changed the value of another

**Found by.** The test run of SQL and files.

**Symptom.** `'007'` was stored as `'7'`. Each `CURRENT_TIMESTAMP` of one statement had another value.

**Cause.** With any expression in it, the whole list went to the peer as one `VALUES`, whose columns each get one type. Constants read the clock each time.

**Fix.** Each expression is asked for in a column of its own, and literals are not sent. `FixedTime` puts one moment in place of the clock for a whole transaction.

**Test.** `ShellTransactionsTest`.
