# Open: an own insert is held as it is acknowledged

**Found by** the simulator, in one of 300 seeds with reused keys and undos. Format 12 fails it too.

**How it showed.** A peer with six interlocked holds acknowledged an insert, and listed it as `unique` in the same step.

**Cause.** An own transaction is checked under the holds as they stand. Its step then tries those again, and may end with another set of them.

**Fix.** None yet. The check would have to settle the holds too, and be able to take that back.

**Test.** `an-own-insert-is-held-as-it-is-acknowledged` is a known gap.
