# A fast clock dated every history

**Found by** going through the limits in the manual.

**How it showed.** One campus's clock was a year ahead. Edits that its neighbours made afterwards were listed a year ahead too.

**Cause.** A change had no time but its stamp's, and a stamp follows all that its origin has heard.

**Tried**, in 3d236dfc, and taken back. While its stamps were far ahead, a peer noted when it passed them, and dated no change later than that.
But a laptop that is offline goes on drawing true stamps in the range that was passed, so its edits were dated before they were made. The notes also went with a lost disk.

**Fix.** A note is for one transaction, whose stamp is ahead when it shows, and goes into the peer's log (`Dates`). Alone, that would let a slow clock date everybody's changes too early.
So a clock counts only if it has agreed with the stamps in this run, and has kept in step with the steady clock since. A restart amid the leap goes on dating.
At first the time of the last agreement was stored instead. A tester then set a clock back by an hour after a quiet night, and had a regrade dated before it was made.

**Cost.** Only while stamps are over a minute ahead: a record for each transaction that shows, and an entry of the log for each turn with one.

**Second fix.** The peer whose clock was ahead, and one that had shown no change since its start, could not tell that from a slow clock of their own. A greeting now has its sender's time of day, and a clock also counts if it agrees with at least half of the campuses that this run has met.
Laptops have no vote, since a campus may have thousands that are set by it. Sending each transaction's time of day was not built: it would date a slow origin's edits wrongly.

**Third fix.** What arrived during a recovery kept its stamp's time, since it shows without a step. It is now dated as it comes, after the log has given back the earlier dates.

**Still open.** A peer whose only neighbour's clock differs from its own from the start has the same input whichever of the two is wrong.

**Test.** `TimesInHistoryTest`.
