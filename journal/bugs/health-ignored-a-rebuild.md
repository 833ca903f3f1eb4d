# A peer was healthy while no query was answered

**Found by** the test run of backups, from the code.

**Cause.** `/v1/health` did not look at the SQL copy. A large one takes longer to make again than a query waits.

**Fix.** It answers 503 with `catching_up` once a rebuild has lasted that long. A shorter one only delays queries, and is usual after a restore. The commands ignore that code, since the peer takes edits.

**Test.** `FollowerTest.itIsOverdueWhileARebuildOutlastsAQuery`. The endpoint's line has none.
