# A number of 5,000 digits stopped attach

**Found by** a test that was written for a value which the peer refuses.

**Cause.** The outbox's JSON reader has a limit on numbers, so the commit could not be read again.

**Fix.** A number that no peer can have stays a text, which holds its commit.

**Test.** `AttachedTransactionsTest.aValueThatThePeerCannotReadHoldsNoCommitBesideIt`.
