# A crash or a restore of PostgreSQL gave one id to two students

**Found by** testers who had not written the code. The next new student took over another's row and grades. A restored database also sent old commits again.

**Cause.** An id was sent before its `nextval` was committed. Any duplicate key was taken for one row that both sides had entered. Nothing noticed a sequence that was set back.

**Fix.** Ids are committed first. An insert under the key of somebody with another name is held. `Sequences` moves a sequence on, and `OldNews` leaves out what the peer's history has.

**Test.** `AttachedAdministrationTest.anIdIsCommittedBeforeThePeerHearsOfIt`, `AttachedKeysTest.aRestoredDatabaseMergesNobodyAndRepeatsNothing`.
