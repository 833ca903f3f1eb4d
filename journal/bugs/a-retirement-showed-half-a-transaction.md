# A retirement showed half a transaction

**Found by** a tester who had not written the code.

**How it showed.** A laptop died amid 20,000 rows, and `--keep-rows` showed some thousands for good.

**Cause.** All events of the link were kept, and a retired origin's waves count as whole.

**Fix.** `RetiredRows` takes back those of its unfinished transactions.

**Test.** `KeptRowsTest.halfOfARetiredPeersTransactionIsNotKept`.
