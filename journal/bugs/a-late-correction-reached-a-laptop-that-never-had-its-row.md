# A late correction reached a laptop that never had its row

**Found by** a tester who had not written the code. An offline office moved a deleted student to Law, and its note on her reached the disk of a laptop for Law.

**Cause.** A ghost's filter was tried with its late corrections.

**Fix.** If its origin has deleted it, the mapping must also have selected it as it was then.

**Test.** `UnselectedValuesTest.aLateCorrectionStaysIfItsRowWasDeletedOutsideTheFilter`.
