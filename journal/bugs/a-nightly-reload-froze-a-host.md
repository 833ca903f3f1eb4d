# A nightly reload froze a host

**Found by** a tester who had not written the code.

**How it showed.** A roster of 300 rows was deleted and loaded again each night, and the host had an own exam in one of its courses. The host was busy for minutes.

**Cause.** While the delete is tried, each child of a course that would go asked anew who had removed that course. The answer goes through every match that has ever counted for it, and for each of those `Blame.isShown` decoded all parts of its transaction, with all their rows. That was three quarters of the time.

**Fix.** One search asks once for each parent (`FaultFinder.removers`), and `isShown` reads only the parts' keys.

| iterations for four nights | 50 rows | 200 rows |
|---|---|---|
| before | 1.6 million | 22.4 million |
| now | 1.3 million | 5.7 million |

**What is left.** A night still costs more than the one before, since the course's past matches are all read.

**Test.** `NightlyReloadTest`.
