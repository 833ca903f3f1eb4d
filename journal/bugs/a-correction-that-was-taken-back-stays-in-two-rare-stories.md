# Open: a correction that was taken back stays in two rare stories

**Found by** `crosswalk-lab regrades`, seeds 100323 and 101144.

**How it showed.** On a one-way ring, an offline host undoes its correction and deletes its copy after the visit has ended. Or a host with ids clears a grade that had beaten its correction, after a new number, and home accepts that. Home then shows the correction.

**Cause.** Not traced.

**Fix.** None yet.

**Test.** `4-an-undo-goes-round-a-ring-from-a-copy-that-is-then-deleted` and `4-a-null-ends-a-beaten-correction-after-a-new-number` are known gaps.
