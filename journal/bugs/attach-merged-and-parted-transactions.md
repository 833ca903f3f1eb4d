# Attach merged commits, and parted arrivals

**Found by** testers who had not written the code. One bad grade kept back the good ones of other commits. An arrival showed in half if it needed an id, or if a later one waited for a lock.

**Cause.** Waiting commits shared a transaction. A row was written with the step that gave it its id, and a cell was left out of a step if a later one set it back.

**Fix.** One commit is one transaction. A row takes its later id into its own step, and only cells that PostgreSQL has written are left out.

**Test.** `AttachedTransactionsTest`.
