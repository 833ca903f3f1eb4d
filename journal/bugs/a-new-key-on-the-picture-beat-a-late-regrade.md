# A new key during an upgrade beat a laptop's regrade

**Found by** `PictureTest`, with 200 seeds.

**How it showed.** North gave an exam another course while it was being upgraded from format 9. A regrade that was still on the laptop did not follow.

**Cause.** A value that moves with its row kept its age only if it was the cell's winner. The late regrade had become that, so the moved value counted as newly typed.

**Fix.** It keeps the age of any value in that cell that equals it. That mends 3 of the 18 seeds that fail.

**Test.** `PictureTest.aNewKeyTakesAlongARegradeThatIsStillOnTheLaptop`. The two after it are expected to fail, and stand for 5 refusals and 10 other results.
