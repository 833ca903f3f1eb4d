# `salvage` gave up on a large peer

**Found by.** The test run of backups

**How it showed.** With millions of rows it failed after 30 seconds, and wrote nothing.

**Cause.** It took the end of one wait for the SQL copy as a failure.

**Fix.** It asks again for as long as the copy is being made and the peer has no problem.

**Test.** None in the suite: it takes a table whose copy needs over 30 seconds. It was checked on real processes with 3,000,000 rows.
