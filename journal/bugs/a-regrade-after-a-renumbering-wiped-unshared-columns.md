# A regrade after a renumbering wiped unshared columns

**Found by** a tester who had not written the code.

**How it showed.** A migration renumbered the students of an attached database by `ALTER COLUMN`, and an exam was regraded. It was sent as another student's, then deleted and entered again, so another campus lost its unshared columns.

**Cause.** The log was not followed into a table whose key had been rewritten, but it was into tables that refer to that key. The exam's new reference was read against the old students.

**Fix.** `Capture` stops at those tables too, and leaves the rest to the comparison.

**Test.** `AttachedKeysTest.anUpdateOfAChildAfterARewriteOfKeysStaysWithItsParent`
