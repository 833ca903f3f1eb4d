# A new exam replaced the one that the host had moved

**Found by** a tester who had not written the code.

**How it showed.** The host lost a student and an exam, and home held its own transaction.

**Cause.** A head that only names a parent, like `student(id: s, no: n)` beside an exam, was a full support or return of that parent.

**Fix.** Such a head no longer states a row that another mapping gives (`Cover`, `NamedParent`). See [named parents](../named-parents.md).

**Test.** `lab/histories/a-new-exam-stands-beside-the-one-that-the-host-moved.history`
