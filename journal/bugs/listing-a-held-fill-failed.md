# Listing a held fill failed

**Found by** `SimulationTest`.

**How it showed.** The list of holds threw if one of them was of a filled id.

**Cause.** `PresentReasons` looked the hold's table up among the peer's own, and that of bindings is hidden.

**Fix.** Such a hold keeps its stored words.

**Test.** `SimulationTest.stagedFeaturesKeepEveryPromise`.
