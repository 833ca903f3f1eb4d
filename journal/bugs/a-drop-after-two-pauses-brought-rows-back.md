# Dropping a mapping that had paused twice brought deleted rows back

**Found by** a tester who had not written the code.

**How it showed.** After keep, put back, keep, put back and drop, the target showed the rows of the first pause for good.

**Cause.** A kept text goes when all later ones have gone. That was judged in one pass, in which the second still counted as kept. Nor did a text go that the kept one had replaced.

**Fix.** `Versions` repeats both rules until no more goes.

**Test.** `KeptRowsTest.theyGoHoweverOftenThatMappingHasPaused` and `soDoThoseOfATextThatItHadReplaced`.
