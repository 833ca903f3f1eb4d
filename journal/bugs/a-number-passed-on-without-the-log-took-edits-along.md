# A number that passed on without the log took edits along

**Found by** reading the code. While the slot was lost, Ann got the number S7 and Bob was entered as S1. Another campus's remark on Ann became Bob's, and nothing was listed.

**Cause.** A comparison pairs rows by their name. The table looks the same if S1's name is corrected and another Ann is entered, so [no pairing is right for both](../what-no-comparison-can-know.md).

**Fix.** `DoubtfulPairs` stops the comparison, and names a way on for each meaning. A delete and an insert would lose the remark in the second story. A hold could not be taken back without deleting Ann, since the base has been overwritten by then.
It costs a needless stop where a rare text has really gone from one row to another, which `--pair-by-names` answers.

The first form asked for all of a row's values under another name. That missed a plain new number, a successor under the old one, and a row that had been edited too. So one text, an id from a sequence, or the loss of all texts now suffices.
It also made no check in a table in which the peer had own updates that the database lacked, for the sake of a restored database. One edit in the console turned it off, so that is now asked for each row.
An id alone stopped a reload of which the lost log could not tell (`RandomAdministrationTest`, seed 5035). So it yields to a namesake that has more of the values.
Stopping at every row that has changed would be sure. But then each lost slot and each restore would wait for somebody who could only guess too.

**Test.** `AttachedWithoutTheLogTest`.
