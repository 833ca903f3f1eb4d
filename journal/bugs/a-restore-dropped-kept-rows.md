# A restore dropped the rows of a retired neighbour

**Found by** a tester who had not written the code.

**How it showed.** A dead neighbour was retired with `--keep-rows`. Its rows left the restored peer and all beyond, although the backup had them.

**Cause.** An old copy must not log them, since the lost disk may have logged more. The wipe then deleted the only copy.

**Fix.** `SetAside` keeps all neighbours' events until the recovery ends. Once the log is back, those of a retired one are added unless it has any. That costs a restore one more pass over its rows, and room for their events.

**Test.** `KeptRowsTest.aRestoredPeerKeepsThoseOfItsBackup` and `anOlderBackupAddsNothingToThoseThatWereKept`.
