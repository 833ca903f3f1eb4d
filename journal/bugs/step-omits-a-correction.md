# A step showed a correction and did not name it

**Found by** the test run of the clients' record.

**How it showed.** A correction had its turn while its row still waited for a peer. The step that showed both named only the insert.

**Cause.** For a new row under a bound id, only the transactions that opened it were named.

**Fix.** The sources of the patches that a new row shows are named too.

**Cost.** None.

**Test.** `2-a-step-names-a-correction-that-came-before-its-row`.
