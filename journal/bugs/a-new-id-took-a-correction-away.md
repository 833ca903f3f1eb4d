# A new id took a correction away

**Found by** a tester who had not written the code.

**How it showed.** A corrected name left home when the student got another internal id.

**Cause.** A head that only names a parent, like `student(id: s, no: n)` beside an exam, was a full support or return of that parent.

**Fix.** Such a head no longer states a row that another mapping gives (`Cover`, `NamedParent`). See [named parents](../named-parents.md).

**Test.** `lab/histories/a-new-id-keeps-a-correction.history`
