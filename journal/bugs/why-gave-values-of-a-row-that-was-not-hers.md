# why gave values of a row that was not hers

**Found by** a tester who had not written the code, in two shapes. It listed a note from before a student came to her faculty, and all values of a deleted student whose number she had used again.

**Cause.** Whether a row had always been hers was read from the values that still compete. A value that its own origin has replaced is not among those.

**Fix.** Each state in the key's history must have been hers too, and no value older than that history (`RedactedWhy`).

**Test.** `RightsToReadTest.whyGivesNoValueOfAnEarlierRowOrOfATimeBeforeItsOriginMadeItHers`.
