# A data folder that vanished hung the peer, or stranded its edits

**Found by.** The test run of backups

**How it showed.** With the folder out of reach, every request hung while health said 200. With the folder emptied, the peer made a store without a
label, took edits there, and refused that folder at its next start.

**Cause.** The watcher took the failure off its queue, and then threw while it measured the free room. Reopening made whatever was missing. Until its
next segment, the log also went on in a deleted file.

**Fix.** Measuring cannot fail the watcher. Only the first opening may make a store. Each sync checks that its file is still the one under that name.

**Cost.** One `stat` for each sync.

**Test.** `DurableCommandsTest.aPeerWhoseFolderIsAwayTakesNoEditAndGoesOnWhenItIsBack`
