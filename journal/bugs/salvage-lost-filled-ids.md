# `salvage` lost filled ids

**Found by** a tester who had not written the code.

**How it showed.** In a `NOT NULL` reference that a mapping leaves out, filled ids were placeholders again, and none found its parent.

**Cause.** Those placeholders are computed under the network's key at each read, and `salvage` ran under a throw-away key.

**Fix.** It takes that key from any peer's credentials in the folder. **Still open** if all are lost: the store would have to keep a key.

**Test.** Two in `SalvageTest`, of which one is expected to fail.
