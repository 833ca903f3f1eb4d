# An insert counted as held with its new key

**Found by** going through the known issues.

**Seen.** An exam showed at south, and a later change of its key was held there. `arrived` said that south holds the insert.

**Cause.** The row comes to its new key with the insert's values, so that event counted as a part of the insert.

**Fix.** A move does not keep back a transaction that has reached the same row under another key.

**Test.** `ChangedKeysTest.anInsertHasArrivedThoughItsNewKeyIsHeld`.
