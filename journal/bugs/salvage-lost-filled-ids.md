# `salvage` lost filled ids

**Found by** a tester who had not written the code.

**How it showed.** In a `NOT NULL` reference that a mapping leaves out, filled ids were placeholders again, and none found its parent.

**Cause.** Those placeholders are computed under the network's key at each read, and `salvage` ran under a throw-away key.

**Fix.** It takes that key from any peer's credentials in the folder. If all are lost, it reads the folder's copy for SQL, which was computed under the key. **Still open** if that is gone too, which `salvage` says. The store would have to keep the key, and with it every backup.

**Test.** `SalvageTest`, in which `andTheCopyForSqlToo` is expected to fail.
