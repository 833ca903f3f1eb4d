# What attach still gets wrong

**Found by** testers who had not written the code, and while [rows were told from keys](../postgres-rows-not-keys.md). **Not fixed.** Each test is expected to fail.

| how it shows | cause | test |
|---|---|---|
| A key that passes to another row while the log is lost takes other campuses' edits along | Nothing pairs a row whose only name is its key | `AttachedKeysTest.aKeyThatPassesOnWithoutTheLogTakesNoEditsAlong` |
| A key that another campus corrects during a long stop leaves its unshared columns in `set_aside` | An export has no births | `AttachedKeysTest.aKeyThatIsCorrectedDuringALongStopKeepsUnsharedColumns` |
| A commit that was held when a backup was taken replaces a later value after the restore | Only differences are checked against the history | `AttachedKeysTest.aRestoredHoldReplacesNoLaterValue` |
| A row that changes its partition and another value loses others' edits | pgoutput has it as a delete and an insert | `AttachedKeysTest.aRowThatChangesItsPartitionAndAValueKeepsOthersEdits` |
| A row that is deleted and entered alike in one transaction keeps its unshared columns | The peer makes no step of that | `AttachedKeysTest.aLaterRowWithTheSameValuesGetsNoUnsharedColumns` |
| A commit that has waited beats a later edit | It is stamped when the peer gets it | `AttachedTransactionsTest.aCommitThatHasWaitedLosesToALaterOne` |
| A clash takes a thousandth of a large first copy out of PostgreSQL until it is mended | Those rows share a transaction | `AttachmentTest.aClashTakesNoOtherRowOfALargeFirstCopyAway` |
| A very large commit shows in parts at its own peer, and at others if that loses its disk meanwhile | Its parts are transactions, and the log does not say so | `MergedEditsTest` |

`RandomAdministrationTest` has found two more, which have no test of their own yet. Each was seen once, and its cause is not confirmed.

| seed | how it shows | likely cause |
|---|---|---|
| 307 | After a restore, the slot is lost. An edit that was made meanwhile is taken back, and listed as orphaned | A transaction that the restore had forgotten still counts as forgotten |
| 306 | A backup has an unsent insert, and a reload with other ids follows. After the restore that insert and the reload both stay held | The peer never had the row under that id |
