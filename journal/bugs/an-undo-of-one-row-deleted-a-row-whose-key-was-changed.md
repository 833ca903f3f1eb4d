# An undo of one row deleted a row whose key was changed

**Found by** a tester who had not written the code.

**How it showed.** It took back the insert under the new key, and not the delete under the old.

**Cause.** `Undoing` chose events by the key in the log.

**Fix.** It chooses whole edits, by the key that the row has now.

**Test.** `scenarios/undo-of-one-row-follows-it-to-its-new-key.scenario`
