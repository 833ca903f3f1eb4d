# A restored peer gave out the event ids of the state that it replaced

**Found by.** The test run of backups, and the test run of recorded histories

**How it showed.** A change stream resumed across a restore with the steps of another history. A `tables/` that was left in the folder was served
although it belonged to the other state.

**Cause.** The series of step numbers came back with the backup, and changed only once a neighbour was met.

**Fix.** A restore clears the series, so the first start begins a new one.

**Test.** `NewLifeTest.eachRestoreBeginsASeriesOfStepsBeforeItMeetsANeighbour`
