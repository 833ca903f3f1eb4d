# An own insert was held as it was acknowledged

**Found by** `simulate`, seed 900285.

**How it showed.** The client got a 200, and the row never showed.

**Cause.** An own transaction was checked under the standing holds. Those that it disturbed were tried again only after it had been logged, and an older own value could then come back and clash with it.

**Fix.** They are tried before it is logged, and it is refused if it would be held itself. A transaction that is too large for one turn tries them on its branch, and takes that back.
Either tries only as many holds as one step has room for. The others are tried in later steps, when the transaction has shown.

**Test.** `an-own-insert-is-held-as-it-is-acknowledged`. `OwnEditsAmongHoldsTest` has the large ones, of which 5 of 1,000 seeds failed.
