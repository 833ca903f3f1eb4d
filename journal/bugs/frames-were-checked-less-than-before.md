# Frames were checked less than at 0487a0a

**Found by** comparing the manuals. A neighbour could write any fraction in place of a constant, and speak of placeholders although it sends no rows.

**Cause.** The checks were left out when the core was replaced.

**Fix.** [Each is back](../checking-a-neighbour.md) as far as no honest frame can fail it.

**Test.** `FrameChecksTest.oneThatSendsNoRowsSpeaksOfNoPlaceholder`, `ImpostorTest.aFractionIsCheckedToo`.
