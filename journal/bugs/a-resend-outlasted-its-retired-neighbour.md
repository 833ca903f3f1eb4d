# A resend outlasted its retired neighbour

**Found by** `serial --edits 60 --changes 6`, seeds 1083 and 1245.

**How it showed.** A job stayed on disk at rest.

**Cause.** A neighbour was retired while it recovered. The job that sent it all rows again waited for its link to take the last slice.

**Fix.** A closed link ends that job (`Jobs`).

**Test.** `RetiredAmidARecoveryTest`.
