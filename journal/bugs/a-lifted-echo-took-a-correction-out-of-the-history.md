# A lifted echo took a correction out of the history

**Found by** a tester who had not written the code.

**Seen.** South corrected a visitor's name, and later entered her under an own id. The correction was no longer listed.

**Cause.** What came back of the correction ended her row, and was held. When that hold lifted, `LossFinder` took the whole transaction for one that had never shown, and so kept nothing of it.

**Fix.** A transaction of which only the echo was held counts as listed, and its rows' histories are noted before the echo shows.

**Test.** `HistoryOfMergedRowsTest`.
