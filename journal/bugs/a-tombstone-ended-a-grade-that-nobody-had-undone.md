# A tombstone ended a grade that nobody had undone

**Found by** the random stories of `crosswalk-lab regrades`.

**How it showed.** A relay deleted its copy after a new number, and home lost a third campus's correction. In a triangle, home lost a laptop's grade after clearing it and undoing that.

**Cause.** A ghost took any correction that it no longer had for undone, and its tombstone ended that edit on every route.

**Fix.** A tombstone carries its correction's route, and ends only what has come that way. None is sent while the row has the correction under a later key, even as a ghost.

**Test.** `4-a-correction-outlasts-a-new-number-and-a-deleted-copy`, `4-a-deleted-copy-ends-no-grade-that-a-null-only-hid`.
