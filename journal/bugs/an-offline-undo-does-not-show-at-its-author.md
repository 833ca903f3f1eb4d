# Open: an offline undo does not show at its author

**Found by** a tester who had not written the code.

**How it showed.** An offline laptop undid its grade, and went on showing it.

**Cause.** Probably home's echo of the value outlives the laptop's own mark.

**Fix.** None yet.

**Test.** The scenario `3-an-offline-undo-shows-at-its-author` is a known gap.
