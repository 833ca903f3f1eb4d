# A distrusted relay's correction left NULL behind it

**Found by** the test run that played a term on schemas that differ.

**How it showed.** West gets north's grades through a relay that it distrusts. The relay corrected one, and west showed NULL.

**Cause.** The relay's marker cut north's fact at the relay, so its end travelled, while the new value was dropped.

**Fix.** A peer that any other distrusts logs no marker for a value that its correction beats anyway (`Policy.leavesAsLoser`). The old value travels on as a loser, and wins where the correction is refused.

**Cost.** Behind such a relay, a peer that ranks north higher keeps north's value. Corrections that were logged before the distrust keep their markers, and so does one of a value that the relay itself ranks higher.

**Test.** `4-a-distrusted-relay-blanks-no-trusted-grade`.
