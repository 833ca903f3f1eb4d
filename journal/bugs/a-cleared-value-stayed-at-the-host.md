# A cleared value stayed at the host

**Found by** a tester who had not written the code.

**How it showed.** After a new number, home's NULL never reached the host.

**Cause.** A head that only names a parent, like `student(id: s, no: n)` beside an exam, was a full support or return of that parent.

**Fix.** Such a head no longer states a row that another mapping gives (`Cover`, `NamedParent`). See [named parents](../named-parents.md).

**Test.** `lab/histories/a-null-reaches-the-host-after-a-new-number.history`
