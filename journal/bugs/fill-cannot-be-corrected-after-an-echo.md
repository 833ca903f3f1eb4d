# A filled id could not be corrected after an echo

**Found by** the test run of the clients' record.

**How it showed.** Correcting a course id was refused as `foreign_key` once an exam that was entered under it had been round a cycle.

**Cause.** A child is moved only if it is this peer's, and its echo counted as another peer's existence.

**Fix.** An existence with an own source counts as own.

**Cost.** None.

**Test.** `3-a-fill-is-corrected-after-an-echo`.
