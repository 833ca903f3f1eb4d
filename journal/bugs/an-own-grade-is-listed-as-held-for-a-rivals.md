# Open: an own grade is listed as held for a rival's

**Found by** a tester who had not written the code.

**How it showed.** The board's own 6 showed, and was listed as held for another's 11.

**Cause.** Probably the board's wave brings the chain of rivals again, and is blamed for them.

**Fix.** None yet.

**Test.** The scenario `2-an-own-grade-is-not-held-for-a-rivals` is a known gap.
