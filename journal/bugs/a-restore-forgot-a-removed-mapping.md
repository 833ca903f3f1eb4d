# A restore forgot that a mapping was removed

**Found by** a tester, on real peers.

**How it showed.** A peer took `--keep-rows` while no neighbour was linked, was edited and backed up, and was restored. Its later edits went by the removed mapping, and overwrote the kept rows. So it went if the backup was of format 14, and the edition was made by a later `apply`.

**Cause.** An old copy forgot each note of an edition that no neighbour had confirmed, also one that the lost disk had written before the backup. Format 14 wrote no note at all.

**Fix.** What came with the backup is the word of the lost disk, and stays (`SetAside`). A backup that has an edition and no note gets one (`Uptake.logEditionOfBackup`). A snapshot cannot tell where it began, so there the mapping ends before the first edit that follows the forgotten note. That moment had been a microsecond too late for a stamp at the start of a millisecond.

**Test.** `BackupBeforeAnEditionTest`.
