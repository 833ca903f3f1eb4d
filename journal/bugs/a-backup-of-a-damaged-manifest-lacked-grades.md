# A backup of a damaged MANIFEST lacked grades

**Found by** a tester who had not written the code. One bit flipped in a record's length in `store/MANIFEST-*`, under a running peer whose neighbour was away. `backup` and `restore` both succeeded, and the restored peer lacked a grade from before the backup.

**Invariant.** A backup opens, and has every batch that was written before it began.

**Cause.** An open store never reads its MANIFEST, `verifyChecksum` reads only the tables' files, and a checkpoint copies the MANIFEST as it is. RocksDB then took the damage for a torn end, and dropped the records after it.

**Fix.** `RocksStore.copyTo` opens the copy for reading, and compares its last batch with the one that was last before the copy. Unlike other damage, this does not stop the peer: what it has open is whole, and it may have the only copy of some edits.

**Cost.** One more opening of the store for each backup. It was not measured.

**Test.** `DamagedFilesTest.aCopyIsWholeOrRefusedIfTheListOfFilesIsDamagedUnderAnOpenStore` flips a bit in each byte in turn.
