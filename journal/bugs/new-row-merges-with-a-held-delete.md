# A new row merged with the one whose delete was held

**Found by** the test run of plain use.

**How it showed.** While the delete of Cy's exam was held, Di's exam under the same number showed with Cy's grade and note.

**Cause.** The old values linger behind a hold, and beat NULLs. `row_held` covered edits of a held insert, but not inserts behind a held delete.

**Fix.** A rival that takes the key is held as `row_held`, with every later edit of its origin in that row. Holding only the insert was tried, and failed: a later update then showed a NULL.

**Cost.** More transactions are held behind a held delete.

**Test.** `2-a-new-row-waits-for-the-held-delete-of-its-key`. `2-a-lifted-hold-brings-nothing-back` had expected the insert to show.
