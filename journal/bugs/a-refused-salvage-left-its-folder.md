# A refused salvage left its folder

**Found by** a tester.

**How it showed.** After `salvage` had refused a running peer, the next try failed, since the folder existed.

**Cause.** It made the folder before it opened the data.

**Fix.** It opens the data first.

**Test.** `SalvageTest`.
