# What attach still gets wrong

**Found by** testers who had not written the code, and while [rows were told from keys](../postgres-rows-not-keys.md). **Not fixed.** Each test is expected to fail.

| how it shows | cause | test |
|---|---|---|
| A key that passes to another row while the log is lost takes other campuses' edits along | Nothing pairs a row whose only name is its key | `AttachedKeysTest.aKeyThatPassesOnWithoutTheLogTakesNoEditsAlong` |
| A row that changes its partition and another value loses others' edits | pgoutput has it as a delete and an insert | `AttachedKeysTest.aRowThatChangesItsPartitionAndAValueKeepsOthersEdits` |
| A very large commit shows in parts at its own peer, and at others if that loses its disk meanwhile | Its parts are transactions, and the log does not say so | `MergedEditsTest` |
