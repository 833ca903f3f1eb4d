# A restart in a long outage stalled live edits

**Found by** a tester who had not written the code.

**How it showed.** After a restart with 100,000, 300,000 or 400,000 waiting transactions, an unrelated edit showed after 8, 66 or 110 s.

**Cause.** A start makes every waiting wave active. A decision judged 64 kB of their notices, but passed all of them.

**Fix.** A decision judges an eighth of the active waves if that is more (`Decision.fits`). By the study that takes 59 s to 8 s. Beside 12,000 waves a start now takes 37 turns in its first five seconds and not 66, and beside 40,000 it takes 23 million iterations and not 33.

**What is left.** The first decisions are longer, and all those waves are still in the heap.

**Test.** `FlatCostsOfWaitingTest.aStartJudgesAllThatWaitInAFewDecisions`. Counting iterations showed too little at sizes that a test can afford, so it counts turns.
