# A slow query outlived its time limit

**Found by** the test run of guards. A `LIKE` on a text that `replace` had made huge took a second or two a row, and had no answer after 80 s.

**Cause.** SQLite asked for the deadline every 2,000 instructions, which was some hundred rows. Looking for the same mistake showed a second place: calls on constants are computed during the translation, which never asked at all.

**Fix.** `Program.checkpoint` runs before every computation, in both places. It costs one reading of the clock a call.

**Test.** `QueryTest.slowFunctionsAreStoppedAtTheTimeLimitToo`.
