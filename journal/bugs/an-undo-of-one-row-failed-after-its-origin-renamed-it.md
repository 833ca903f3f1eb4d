# An undo of one row failed after its origin renamed it

**Found by** a tester who had not written the code.

**How it showed.** It found nothing to undo in the row that showed the correction.

**Cause.** `Undoing` chose events by the key in the log.

**Fix.** It chooses whole edits, by the key that the row has now.

**Test.** `scenarios/undo-of-one-row-follows-it-to-its-new-key.scenario`
