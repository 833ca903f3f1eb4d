# A change showed in half beside a large commit

**Found by** a tester who had not written the code.

**How it showed.** A table had marks of two scales.

**Cause.** The commit's saved job ran its speakers on through the edition, and sent that in its own wave.

**Fix.** It goes in the edition's wave. That is not so for what a dropped text takes back. At first only the heap knew that wave, so a restart showed two scales again, as a tester saw during an upgrade. It is now stored.

**Test.** `NewScaleTest.alsoWhileALargeTransactionIsOnItsWayOut` and `alsoIfItsSourceRestartsMeanwhile`.
