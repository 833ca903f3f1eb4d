# Deleting a moved exam took its first student away

**Found by** a tester who had not written the code.

**How it showed.** He vanished at the host, and home held the delete as `unique`.

**Cause.** A head that only names a parent, like `student(id: s, no: n)` beside an exam, was a full support or return of that parent.

**Fix.** Such a head no longer states a row that another mapping gives (`Cover`, `NamedParent`). See [named parents](../named-parents.md).

**Test.** `lab/histories/the-delete-of-a-moved-exam-leaves-its-first-student.history`
