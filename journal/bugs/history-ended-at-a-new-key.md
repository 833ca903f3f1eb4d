# History ended at a new key

**Found by** a tester who had not written the code.

**Seen.** A mark was corrected from 70 to 90, and its course then got a real id. The exam's history had one line, as if whoever gave the id had entered the 90.

**Cause.** History is kept by key, and nothing led from the insert under one to the delete under the other.

**Fix.** An insert names its old key as `moved_from`, which the command and the console follow. The API's list for a key is as it was, since programs replay it. A filled id is found among the row's own parts. A moved row's birth is indexed only if somebody has edited it, so `Moves` reads the transaction's items, one in each slice.

**Test.** `HistoryThroughKeysTest`.
