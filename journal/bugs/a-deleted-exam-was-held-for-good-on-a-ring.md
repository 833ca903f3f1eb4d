# A deleted exam was held for good on a ring

**Found by** a tester who had not written the code.

**How it showed.** The delete was held for want of a student whom nobody had deleted.

**Cause.** A head that only names a parent, like `student(id: s, no: n)` beside an exam, was a full support or return of that parent.

**Fix.** Such a head no longer states a row that another mapping gives (`Cover`, `NamedParent`). See [named parents](../named-parents.md).

**Test.** `lab/histories/the-delete-of-a-first-exam-goes-round-a-ring.history`
