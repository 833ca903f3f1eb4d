# A waiting insert overrode its namesake

**Found by** a tester who had not written the code. An exam that waited in PostgreSQL beat another campus's later regrade of that exam, whatever their ranks.

**Cause.** An insert that joins a row by its `UNIQUE` name replaces the values that show there, since a client of the peer has seen them. PostgreSQL had not.

**Fix.** An `expect` with `or_merge` says all that its author had of that row, so the row replaces nothing in those that it joins. `attach` now sends one for each insert that can meet a namesake. An update that gives a row another's name had the same fault. Such a commit can then be dated back too, since it no longer has to follow the values that it replaced.

**Test.** `AttachedNamesakesTest.aWaitingInsertOverridesNoValueOfHigherRank`, `aWaitingInsertOverridesNoLaterValue` and `aRowThatGetsAnUnseenOnesNameCompetesWithItAndOutlastsIt`.
