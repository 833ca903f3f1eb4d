# An offline grade misses a corrected id (open)

**Found by** the test run of the core, on real peers. d496f29 shows it too.

**How it shows.** A laptop enters a grade under a filled id, which its campus corrects meanwhile. The grade is held for good, also at the laptop.

**Cause, as read.** The laptop logs the real id, so only a correction that has seen the row takes it along.

**Fix.** None has been tried.

**Test.** `3-an-offline-grade-follows-a-corrected-id`, a known gap.
