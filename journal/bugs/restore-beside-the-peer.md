# A restore into the folder of `up` was ignored

**Found by.** The test run of power cuts and starts

**How it showed.** The peer started empty beside the restored data, and became ready without the edits that only the backup had.

**Cause.** `restore` took any folder without a store.

**Fix.** `restore` and `peer` recognise the folder of `up`, and use `DIR/p`. `up` refuses a folder that is one peer's own.

**Test.** `StartsTest.aRestoreIntoTheFolderOfUpIsWhatUpStarts`
