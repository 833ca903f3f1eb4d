# An undo beside a held regrade shows NULL (open)

**Found by.** The test run of the core.

**Symptom.** South has corrected an 8, and holds north's regrade of it. Undoing the correction leaves the cell empty until the hold lifts.

**Cause.** As read: the 8 was ended while south's marker cut it, so it has no spell for the hold to prolong.

**Fix.** None has been tried.

**Test.** `2-an-undo-beside-a-held-regrade-brings-back-the-old-grade`, a known gap.
