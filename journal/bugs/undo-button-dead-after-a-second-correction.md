# The console's Undo was dead after a second correction

**Found by** the test run of clients.

**Symptom.** A derived grade is corrected twice. The button beside the overridden value is always refused, and the page has no other.

**Cause.** The button takes back the edit that overrode the value, which is the first. Undo goes newest first, and the second edit overrides nothing that is listed.

**Fix.** The refusal offers a button for the edit that it names. The cell's sources cannot tell which that is, since a cleared cell has none.

**Test.** `ConsoleUndoTest`.
