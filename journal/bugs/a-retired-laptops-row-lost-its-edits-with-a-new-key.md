# A new key for a retired laptop's row lost the hosts' edits

**Found by** a tester who had not written the code.

**How it showed.** A campus retired a laptop with `--keep-rows`, and later corrected the number of a student whom that had entered. Her host's regrade and room went, with no orphan.

**Cause.** Another peer's row stays the same row under a new key only if its origin drops the old one. A retired peer accepts nothing.

**Fix.** Nor can it go on with the old one, so it counts as dropping it (`TakeOvers`).

**Test.** `RetiredLaptopsRowsTest`.
