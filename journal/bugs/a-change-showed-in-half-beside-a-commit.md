# A change showed in half beside a large commit

**Found by** a tester who had not written the code.

**How it showed.** A table had marks of two scales.

**Cause.** The commit's saved job ran its speakers on through the edition, and sent that in its own wave.

**Fix.** It goes in the edition's wave. That is known only in the heap, and not for what a dropped text takes back.

**Test.** `NewScaleTest.alsoWhileALargeTransactionIsOnItsWayOut`.
