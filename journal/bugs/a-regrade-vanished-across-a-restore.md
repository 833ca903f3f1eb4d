# A regrade vanished across a restore

**Found by** a tester who had not written the code.

**How it showed.** One history regraded an own row, and the other renumbered or deleted it. Nothing listed the regrade.

**Cause.** Only corrections could be orphans, since an own row does not otherwise change unseen.

**Fix.** `MissedUpdates` lists it. It does not follow the row to its new key.

**Test.** `TwoHistoriesTest`.
