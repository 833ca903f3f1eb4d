# A second correction landed in a later row with the same key

**Found by** the checker of the clients' record.

**How it showed.** South, offline, corrected Bo's grade twice. North had meanwhile replaced that exam with Cy's, who got the second correction.

**Cause.** A patch belongs to rows that are no younger than the latest source that its author saw. For the second correction that was the first, which was later than Cy's insert.

**Fix.** The reference leaves out patches and own updates: they say nothing of how old the row is.

**Cost.** None.

**Test.** `4-a-second-correction-stays-out-of-a-later-row`.
