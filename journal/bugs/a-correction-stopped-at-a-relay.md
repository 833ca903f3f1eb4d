# A correction stopped at a relay

**Found by** a tester who had not written the code.

**How it showed.** After an undo at home and a new exam, the relay stopped its chase, and home kept the old title.

**Cause.** A head that only names a parent, like `student(id: s, no: n)` beside an exam, was a full support or return of that parent.

**Fix.** Such a head no longer states a row that another mapping gives (`Cover`, `NamedParent`). See [named parents](../named-parents.md).

**Test.** `lab/histories/a-correction-passes-a-relay-after-an-undo.history`
