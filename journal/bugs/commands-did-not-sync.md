# `apply`, `laptop` and `bundle` succeeded before their files were on the disk

**Found by.** The test run of power cuts and starts

**How it showed.** After a power cut the files were empty: no peer started, a mapping was taken back, or a bundle had lost its keys.

**Cause.** Only `.applied` was synced, and no new folder's parent ever was.

**Fix.** Files of a definition are written as drafts and renamed, `apply` syncs those that it has read, a bundle syncs its secrets, and making a
folder syncs its parent.

**Test.** `DurableCommandsTest.aPowerCutLeavesWhatApplyLaptopAndBundleHaveWritten`
