# A returning peer took its neighbours for absent

**Found by** `FlatCostsTest.oneRowIsUpdatedAgainAndAgain`. With south offline, an update cost 24 reads among 100, 54 among 400 and 25 among 1,600. So the cost did not grow, but had two levels.

**Invariant.** A neighbour for which nothing is queued counts as absent only after it has had a second in which it could connect.

**Cause.** While a peer works offline, all its links time out, and they stayed so when it came back. If north connected well before the archive, south passed north's backlog into a link that was behind, and all of it was stuck a second time.

**Fix.** A peer that ends its work offline awaits those neighbours anew, as it does after a start. If one is really away, the others now wait for it once, for a second.

Reads for an update, in the 6 of 20 runs (seeds 1 to 10, at two sizes) that changed. North connected before the archive in each. The other 14 have 23 or 24.

| seed, size | 1, 400 | 3, 100 | 4, 400 | 6, 100 | 9, 400 | 10, 400 |
|---|---|---|---|---|---|---|
| before | 54 | 49 | 55 | 36 | 30 | 33 |
| after | 26 | 34 | 26 | 24 | 24 | 27 |

**A wrong guess** was the pacing of backlogs and pages: reverting its last changes did nothing. The hello's new sync was suspected too. It may have moved the simulator's draws, and so the order of the connections; that was not checked.
