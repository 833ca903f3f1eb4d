# An edit that cannot be split is refused as too large (open)

**Found by.** The tester of the limits on own transactions. d496f29 takes the edit.

**Symptom.** A peer's own mapping repeats a text of 100 kB in 2,200 rows. Setting that one cell to a short text is a 413, which advises several transactions.

**Cause.** `OwnLimits` weighs the changed rows with their old texts, as the heap has to hold those too.

**Kept.** Without the limit, making that text longer again stopped the peer. No fix was tried, and there is no test.
