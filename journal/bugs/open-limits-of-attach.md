# What attach still gets wrong

**Found by** testers who had not written the code, and while [rows were told from keys](../postgres-rows-not-keys.md). **Not fixed.** Each test is expected to fail.

| how it shows | cause | test |
|---|---|---|
| A key that passes to another row while the log is lost takes other campuses' edits along | Moving Ann and entering Bob under her key leaves the same table as renaming her to Bob and entering Ann | `AttachedKeysTest.aKeyThatPassesOnWithoutTheLogTakesNoEditsAlong` |
| A row without a generated id that changes its partition and another value loses others' edits | pgoutput has that just as it has a delete and the insert of another row | `AttachedKeysTest.aRowThatChangesItsPartitionAndAValueKeepsOthersEdits` |
| After a long stop, a waiting edit reaches a later row with the same values | Without the stream, only values tell rows apart | `MergedEditsTest.aLaterRowWithTheSameValuesIsNotRecognisedByThem` |
| One waiting commit deletes a row and reuses its key, while another campus enters a child. The child is the new row's | `PeerWriter.inPlace` takes that for an update | `AttachedKeysTest.aReuseOfAKeyInOneWaitingCommitTakesNoChildOfTheFormerRow` |
| A very large commit shows in parts at its own peer, and at others if that loses its disk meanwhile | Its parts are transactions, and the log does not say so | `MergedEditsTest` |
