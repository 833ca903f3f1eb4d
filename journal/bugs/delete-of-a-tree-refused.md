# A delete of a parent and its child was refused

**Found by.** The test run of SQL and files.

**Symptom.** `DELETE FROM unit` on a tree with `ON DELETE CASCADE` said that the second row did not exist.

**Cause.** The cascade of the first edit had deleted it.

**Fix.** `Editor` lets one delete name a row that an action of the same transaction has deleted.

**Test.** `3-children-stay-with-their-parent.scenario`, and `ShellTransactionsTest`.
