# An accepted delete showed after the rest of its transaction

**Found by** a test run of the core.

**Seen.** A desk moved an exam to another course while its home, which accepts the desk's deletes, was offline. The campus between them showed the exam under both courses, and listed no hold.

**Cause.** A delete of a derived row travels as an erasure, and takes effect where the origin ends its own fact. The erasure had come to the row by a live route, and that counted as the delete's arrival, which excused the stuck copy.

**Fix.** An erasure is no excuse while what it is aimed at still lives in the row (`Excuses.hasYetToErase`).

**Cost.** Such a transaction waits for the row's origin at the peers on the way there.

**Test.** The scenario `2-an-accepted-delete-shows-with-the-rest-of-its-transaction`.
