# A corrected id never reached the peer that had filled it in

**Found by** the third test run of the core.

**How it showed.** South filled in 50, and its laptop corrected that to 60. South kept 50 for good, and nothing was held or listed.

**Invariant.** An edit beats what its author could see, ranks being equal.

**Cause.** A correction overrides the old binding only at its own peer. Elsewhere an own binding, and then the earlier, wins, since that is the row that admission would let in.

**Fix.** A correction is logged as replacing, and stays so as it follows its placeholder. At equal rank it beats any other id, and a later one beats it. Corrections that were logged before keep their place.

**Open.** Of two first fills by one peer, which takes a restored copy, the earlier still wins: `2-a-fill-at-a-restored-peer-beats-its-earlier-one`. Treating every fill as a correction would let a concurrent one beat a row that was entered with its id, which admission then holds while the mappings go by it. That is on paper.

**Test.** `5-a-corrected-id-reaches-the-peer-that-filled-it`.
