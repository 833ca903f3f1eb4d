# An echo gave a student the name of another

**Found by** a tester who had not written the code.

**How it showed.** An exam was moved to a nameless student who had her former number.

**Cause.** A head that only names a parent, like `student(id: s, no: n)` beside an exam, was a full support or return of that parent.

**Fix.** Such a head no longer states a row that another mapping gives (`Cover`, `NamedParent`). See [named parents](../named-parents.md).

**Test.** `lab/histories/a-moved-exam-brings-no-name-along.history`
