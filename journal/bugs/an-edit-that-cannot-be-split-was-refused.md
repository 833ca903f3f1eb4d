# An edit that cannot be split was refused as too large

**Found by** the test run of the limits on own transactions. d496f29 takes the edit.

**Seen.** A peer's own mapping repeats a text of 100 kB in 2,200 rows. Setting that one cell to a short text was a 413, which advised several transactions.

**Cause.** `OwnLimits` weighed the changed rows with their old texts, since the heap had two copies of each for every row, besides the write.

**Fix.** The heap has a long text once, however many rows repeat it (`Decoder`). A repeated text that an edit replaces is then only written once more, and counts half.

**Left.** Past 400 MB the edit is still refused, and the message says to delete some of the rows first. No limit at all would take a store that keeps a long text once, which is a new format.
Making an own edit's rows in slices was not built: it would show in half, and could no longer be refused.

**Test.** `OwnFanOutsTest.aTextThatHasComeToBeRepeatedBeyondTheLimitCanBeShortened`.
