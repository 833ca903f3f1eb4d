# One value stopped all arrivals, or changed on its way

**Found by** testers who had not written the code. A foreign letter, a default that failed, a lagging sequence or an unfit value in a comparison stopped everything. An interval, a boolean or a time changed its meaning. An edit of a respelt or held value was taken back.

**Cause.** Only some error codes counted as refusals. Sessions kept the database's settings. An `expect` named a value that the peer never had.

**Fix.** Any error that the session outlives holds its transaction. Settings are fixed, nothing is rounded or guessed, and an `expect` has the peer's value.

**Test.** `AttachedTransactionsTest`.
