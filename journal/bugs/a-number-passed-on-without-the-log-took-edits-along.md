# A number that passed on without the log took edits along

**Found by** reading the code. While the slot was lost, Ann got the number S7 and Bob was entered as S1. Another campus's remark on Ann became Bob's, and nothing was listed.

**Cause.** A comparison pairs rows by their name. The table looks the same if S1's name is corrected and another Ann is entered, so [no pairing is right for both](../what-no-comparison-can-know.md).

**Fix.** `PassedNames` stops the comparison, and names a way on for each meaning. A delete and an insert would lose the remark in the second story. A hold could not be taken back without deleting Ann, since the base has been overwritten by then.
It costs a needless stop where a rare text has really gone from one row to another. The first form also stopped a restored database whose swap had been sent, so it does not stop if the peer has own updates of that table which the database does not know. It notices nothing if Ann is deleted or changed too: [that is open](open-limits-of-attach.md).

**Test.** `AttachedWithoutTheLogTest`.
