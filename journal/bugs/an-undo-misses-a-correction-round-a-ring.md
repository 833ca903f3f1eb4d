# Open: an undo misses a correction round a ring

**Found by** the random stories of `crosswalk-lab regrades`.

**How it showed.** On a one-way ring, home regrades over its host's correction, ends the visit and undoes the regrade. It then shows its first grade.

**Cause.** The correction got home by a relay, where the regrade replaced it. The host's ghost passes on only its winner, which is still the regrade.

**Fix.** None yet.

**Test.** `4-an-undo-uncovers-a-correction-round-a-ring-after-the-visit` is a known gap.
