# A rolling upgrade listed its own work as held

**Found by** `UpgradeTest`.

**How it showed.** With north still on the old release, south listed a transaction of west as waiting, which nobody had entered.

**Cause.** West had stepped its speakers again, and that wave was stuck on its way to north.

**Fix.** Stepping again waits until all neighbouring campuses are connected.

**Test.** `UpgradeTest.peersAreUpgradedOneAtATimeAndEditsGoOnWhileTheLaptopIsAway`.
