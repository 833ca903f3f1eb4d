# A cleared grade turned into an older one beyond a triangle

**Found by** `faults --virtual --offices`, once its checkers were [stricter](../what-a-wait-may-be.md).

**How it showed.** An exam got a new key. While a peer was away it was regraded and then cleared, and the peers beyond showed its first grade.

**Cause.** The relay fell back on the absent peer's copy. Its reader took a return to an older value for an undo, which needs no wait.

**Fix.** It is an undo only if the older value has come the same way as the one that it replaces.

**Test.** `2-a-cleared-grade-of-a-moved-exam-does-not-pass-for-an-undo`.
