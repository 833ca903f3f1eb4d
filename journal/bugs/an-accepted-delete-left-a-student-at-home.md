# An accepted delete left a student at home

**Found by** a tester who had not written the code.

**How it showed.** A campus deleted her together with its own exam, and her home kept her.

**Cause.** A head that only names a parent, like `student(id: s, no: n)` beside an exam, was a full support or return of that parent.

**Fix.** Such a head no longer states a row that another mapping gives (`Cover`, `NamedParent`). See [named parents](../named-parents.md).

**Test.** `lab/histories/an-accepted-delete-takes-a-student-with-the-deleters-own-exam.history`
