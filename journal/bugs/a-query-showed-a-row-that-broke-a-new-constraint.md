# A query showed a row that broke a new constraint

**Found by** a second reader.

**How it showed.** While `apply` added a `CHECK`, edits were refused by it, and queries still gave old rows that broke it.

**Cause.** The check of old rows had been moved into the background, so that the peer goes on answering.

**Fix.** Queries and exports wait for that check. Edits go on.

**Test.** `NewConstraintTest`
