# A resumed stream kept a row that had left

**Found by** a tester who had not written the code. A late edit took a row out of a person's condition while her stream was closed, and she was never told.

**Cause.** The history said whether the row had been hers. That is in the order of stamps, and a stream in that of arrival.

**Fix.** The earlier steps are searched for the row, back to where no later stamp can lie: an older own transaction, or 10,000 changes in a row that are all older. The second is an assumption. If the steps run out first, she gets a 410. Sending every such key as removed would give away hidden keys.

**Test.** `RightsToReadTest.aResumedStreamTellsOfARowThatALateEditHasTakenAway`.
