# A regrade in PostgreSQL did not outlast the end of a visit

**Found by** a tester who had not written the code.

**Seen.** A regrade waited in PostgreSQL while the visit ended. It was listed as orphaned and never got home, and an accepted delete was dropped unlisted. A laptop's would have arrived.

**Cause.** The peer took an edit only for a row that shows or is held, and `Crossing` took each row that had left for a deleted one.

**Fix.** An `expect` with `recognised_by` also finds the ghost of a row that has only lost its support (`DepartedRows`), and the edit is logged for that, as a laptop's late one is. `Crossing` leaves the question to the peer. A delete that meets the end of the visit just as that is being written is still dropped.

**Test.** `AttachedVisitsTest`.
