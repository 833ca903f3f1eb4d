# Two backups could share one scratch folder

**Found by.** The test run of an operator's year, from the code. Twelve backups that overlapped with `apply` did not show it: six were whole, and six failed and left no file.

**Cause.** Backups go one at a time because their endpoint has one thread, and a change of definition makes a new endpoint. The old one could empty the folder while the new one listed its files.

**Fix.** The lock belongs to the data folder.

**Test.** `BackupEndpointTest`, with two endpoints on one folder. From outside the overlap cannot be brought about, since the old backup ends as soon as its connection is closed.
