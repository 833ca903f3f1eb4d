# A fast clock dated every history

**Found by** going through the limits in the manual.

**How it showed.** One campus's clock was a year ahead. Edits that its neighbours made afterwards were listed a year ahead too.

**Cause.** A change had no time but its stamp's, and a stamp follows all that its origin has heard.

**Fix.** While its stamps are over a minute ahead, a peer notes at most once a second which of them it has passed (`Dates`). No change is dated later than that. A peer whose own time of day has gone back notes nothing.
Sending a true time with each transaction would have changed every frame, and left the wrong campus's edits wrong everywhere.

**Still open.** The notes are not logged, since each would be a transaction to deposit, at every peer and each second. So after a lost disk the stamps' times are back.

**Test.** `TimesInHistoryTest`, where the lost disk is expected to fail.
