# Four rules of a schema were accepted and ignored

**Found by.** The test run of SQL and files.

**Symptom.** `RESTRICT` let a fine pass to the next student with that number. `UPDATE` set an id that is `GENERATED ALWAYS`. `CHAR` had no limit, and `TIMESTAMP(0)` kept fractions.

**Cause.** Each was read as its nearest relative.

**Fix.** Under `RESTRICT`, children that a parent has left may be deleted later in the transaction, but cannot pass to another. SQL refuses to set such an id, unless it is a placeholder. The API still takes it in an `update` or `upsert`, as its manual says.

The two types have [their own entry](sizes-of-char-and-timestamp.md).

**Test.** `3-children-stay-with-their-parent.scenario`, `ShellTransactionsTest`, and `SizesOfTypesTest`.
