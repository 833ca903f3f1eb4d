# A waiting insert overrode its namesake

**Found by** a tester who had not written the code. An exam that waited in PostgreSQL beat another campus's later regrade of that exam, whatever their ranks.

**Cause.** An insert that joins a row by its `UNIQUE` name replaces the values that show there, since a client of the peer has seen them. PostgreSQL had not.

**Not fixed.** The test is expected to fail.

**Test.** `AttachedNamesakesTest.aWaitingInsertOverridesNoValueOfHigherRank` and `aWaitingInsertOverridesNoLaterValue`.
