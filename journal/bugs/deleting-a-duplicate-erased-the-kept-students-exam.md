# Deleting a duplicate erased the kept student's exam

**Found by** a tester who had not written the code.

**How it showed.** One transaction deleted a student and gave her number to another, whose exam then went everywhere.

**Cause.** `Mergers` took two rows for one if they had the same name at any time in a transaction.

**Fix.** Only the names and keys at its end count. See [when two rows are one](../when-two-rows-are-one.md).

**Test.** `lab/histories/a-student-takes-the-number-of-her-deleted-duplicate.history`
