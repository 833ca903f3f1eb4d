# During an upgrade, repeating a reference entered it anew

**Found by** `PictureTest`, seed 49.

**How it showed.** West set a letter to the B that it had. That went home as a correction, and turned a mark of 66 into 80.

**Cause.** The core takes a reference that is set to its own value for no edit. The picture did not.

**Fix.** `PictureSheet` does the same.

**Test.** `PictureTest.theSameRivalValueWins`.
