# A fast clock dates every history (open)

**Found by** going through the limits in the manual.

**Seen.** One campus's clock is a year ahead. Edits that its neighbours make afterwards are listed a year ahead too.

**Cause.** A change has no time but its stamp's, and a stamp follows all that its origin has heard. A true time would have to be logged and sent beside it.

**Test.** `TimesInHistoryTest`, expected to fail.
