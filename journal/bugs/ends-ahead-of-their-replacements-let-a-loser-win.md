# Ends that went ahead of their replacements let a loser win

**Found by** the seeded test of what crosses a link. The test run of the record had found that a regrade of 4,500 exams took twice as long.

**Seen.** One transaction moved 260 students from one faculty outside a filter to another. The filter's target was sent notes of some of them.

**Cause.** The cure for [half a transaction at a relay](relay-sends-on-half-a-transaction.md) sent all ends first. Between the end of the old faculty and the new one, an older value of another origin won, and passed the filter.

**Fix.** The updated rows of one table, that with the most, are not taken apart. They come after all other ends and before all other values, which keeps the order that the cure needs (`Slicing`).

**Weighed.** A relay could keep its firings back until a sender's last message of the transaction. That would close more, but each hop would wait for the whole transaction, and for ever if the sender vanished.

**Still open.** Where a transaction of over 200 rows updates rows of several tables, or of one that a mapping joins with itself, those are still taken apart.

**Test.** `RelayedHalfTest.aRowDoesNotEnterTheFilterBetweenAnEndAndItsReplacement`, `UnselectedSeedsTest`.
