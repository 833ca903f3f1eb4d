# A second visit took back a correction

**Found by** a tester who had not written the code.

**How it showed.** A corrected name left home with her second enrolment.

**Cause.** A head that only names a parent, like `student(id: s, no: n)` beside an exam, was a full support or return of that parent.

**Fix.** Such a head no longer states a row that another mapping gives (`Cover`, `NamedParent`). See [named parents](../named-parents.md).

**Test.** `lab/histories/a-second-visit-keeps-a-correction.history`
