# A new rank took back a correction of a joined value

**Found by.** The test run of the change that caused it.

**Symptom.** South corrects the faculty in a result, and later ranks north above itself. North's faculty was back. If any peer distrusts south, so was any value that south had corrected.

**Cause.** Such a correction logs no marker where it wins under the ranks of the day. That was the cure for a faculty that was missing in the next row, and for a grade that a distrusted relay blanked.

**Fix.** The patch says that it has left values without a marker. At its own peer it then beats, whatever their rank, those that are no later than the latest that its author saw in the row (`Fact.overrides`). That ends with the patch's row, and no other peer sees it.

| option | outcome |
|---|---|
| A marker that a later row under the key lifts | On paper: whether a row has come depends on the order of arrival, so its ends would need versions |
| Every patch beats what is no later than its reference | On paper: a higher-ranked value that was still on its way would lose |
| Log the markers when the rank changes | On paper: the old value would show in between |

**Cost.** That value on its way still loses, if the patch has left another value unmarked, and its author had seen a later one in that row. A patch that fc44f179 logged lacks the bit, and behaves as it did.

**Test.** `LaterRanksTest`.
