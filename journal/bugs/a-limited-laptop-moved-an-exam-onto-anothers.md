# A limited laptop moved an exam onto one outside its rights

**Found by** `RefusedDeleteTest`, once a move had become a correction.

**How it showed.** A laptop gave an exam the id of one that it was not sent, and its campus took that.

**Cause.** The campus checked the row that a corrected key joins only for parents.

**Fix.** It checks that for every table.

**Test.** `RefusedDeleteTest.aKeyThatWasTakenIsTypedBack`
