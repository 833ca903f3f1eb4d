# A deleted student stayed while a neighbour was away

**Found by** a tester who had not written the code.

**How it showed.** She went on showing at her own campus, without a name.

**Cause.** A head that only names a parent, like `student(id: s, no: n)` beside an exam, was a full support or return of that parent.

**Fix.** Such a head no longer states a row that another mapping gives (`Cover`, `NamedParent`). See [named parents](../named-parents.md).

**Test.** `lab/histories/a-deleted-student-goes-while-a-neighbour-is-away.history`
