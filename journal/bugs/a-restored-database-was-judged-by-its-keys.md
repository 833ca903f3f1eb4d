# A restored database was judged by its keys

**Found by** `RandomAdministrationTest`, seeds 306 and 307. After a restore, an insert stayed held for good, and a later edit was taken back. A commit that was held in the backup replaced later values.

**Cause.** What the backup had yet to send was looked up in the peer's history under its key, which a reload may have given to another row. Held and unsent commits were not looked up at all. And a transaction stayed "forgotten" after the database had fetched it.

**Fix.** The peer's steps since the backup say which row is which (`ForgottenSteps`). Held and unsent commits are sorted in the same way, and only what is new is sent or held. Each round notes the last own transaction that it has heard of.

**Test.** `AttachedRestoresTest`, `AttachedKeysTest.aRestoredHoldReplacesNoLaterValue`.
