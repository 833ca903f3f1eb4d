# `salvage` lost filled ids

**Found by** a tester who had not written the code.

**How it showed.** In a `NOT NULL` reference that a mapping leaves out, filled ids were placeholders again, and none found its parent.

**Cause.** Those placeholders are computed under the network's key at each read, and `salvage` ran under a throw-away key.

**Fix.** It takes that key from any peer's credentials in the folder. If all are lost, it reads each old placeholder from the stored saying that gave it a parent (`FormerBlanks`).
A first cure read the copy for SQL instead. That worked only after a clean stop, and never for a backup.

**Test.** `SalvageTest`.
