# A row that was typed again after a restore outlived its delete

**Found by** a tester who had not written the code.

**How it showed.** An enrolment was entered after a backup, entered again on the restored peer, and deleted there. It came back with the recovery, and also with the upgrade of a peer that had recovered under format 11.

**Cause.** [Sparing the rows that a restored peer never saw](a-restored-peer-deleted-an-unseen-row.md) took every insert of the lost disk for another row.

**Fix.** `TwoHistories` spares a row only if it has a value that the deleted one was never given. One that has, and that format 11 had deleted unseen, still returns at the upgrade: that is the row whose loss was the first bug.

**Test.** `TwoHistoriesTest.aRowThatWasOnlyTypedAgainIsOneRow`.
