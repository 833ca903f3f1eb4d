# Stand-ins outlasted their laptop on an old copy

**Found by** that test, once a recovery took one more round trip.

**How it showed.** A copy from during the upgrade was put back, and a row that the laptop then deleted stayed.

**Cause.** The laptop had read the campus's hello before it sent its own, and so no longer named the other life.

**Fix.** A laptop that has made a repair which its campus does not know of gives the copy away too.

**Test.** `ConversionTest.aCopyOfACampusFromDuringItsUpgradeIsPutBackAfterTheLaptopHasReturned`.
