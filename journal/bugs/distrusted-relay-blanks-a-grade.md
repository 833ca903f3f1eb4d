# A distrusted relay's correction leaves NULL behind it (open)

**Found by** the tester who played a term on schemas that differ.

**How it shows.** West gets north's grades through a relay that it distrusts. The relay corrects one, and west shows NULL.

**Cause.** The relay's marker cuts north's fact at the relay, so its end travels, while the new value is dropped. A cure has to keep a cut fact alive for some neighbours only. That was not tried.

**Test.** `4-a-distrusted-relay-blanks-no-trusted-grade`, a known gap.
