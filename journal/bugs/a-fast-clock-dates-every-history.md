# A fast clock dates every history (open)

**Found by** going through the limits in the manual.

**Seen.** One campus's clock is a year ahead. Edits that its neighbours make afterwards are listed a year ahead too.

**Cause.** A change has no time but its stamp's, and a stamp follows all that its origin has heard. A true time would have to be logged and sent beside it.

**Tried**, in 3d236dfc, and taken back. While its stamps were far ahead, a peer noted when it passed them, and dated no change later than that. That needs no new frame, and mended the test.
But a laptop that is offline goes on drawing true stamps in the range that was passed, so its edits were dated before they were made. The notes also went with a lost disk.

**Test.** `TimesInHistoryTest`, expected to fail.
