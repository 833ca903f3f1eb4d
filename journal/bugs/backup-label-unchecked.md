# `restore` accepted a damaged label

**Found by.** The test run of guards

**How it showed.** The restored peer blamed the operator's keys.

**Cause.** The label was read without its checksum. It was also rewritten with today's format, so an old backup skipped the check before its
conversion.

**Fix.** All entries are read by one checked method, and the label is restored as it is.

**Test.** `DurableCommandsTest.aBackupWithADamagedLabelIsRefused`
