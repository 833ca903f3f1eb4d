# A reused number took another student's exam

**Found by** a tester who had not written the code.

**How it showed.** His regrade then overwrote her grade at home.

**Cause.** A reused code was given the id that had gone on with its first owner, or its children were looked up before it had an id of its own.

**Fix.** `IdChoice` keeps such an id taken, and works out a parent's id before its child's. See [when two rows are one](../when-two-rows-are-one.md).

**Test.** `lab/histories/a-reused-number-takes-no-exam-along.history`
