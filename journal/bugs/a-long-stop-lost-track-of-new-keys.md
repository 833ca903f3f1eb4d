# A long stop lost track of new keys

**Found by** reading the code. If another campus corrected a key and the peer no longer had that step, the row's unshared columns were set aside, and a waiting edit was orphaned.

**Cause.** An export does not say which row is which.

**Fix.** The peer's history does (`PastMoves`). It is asked for the rows with unshared columns that differ, and for an edit whose row seems gone.

**Test.** `AttachedKeysTest.aKeyThatIsCorrectedDuringALongStopKeepsUnsharedColumns` and `rowsAndWaitingEditsFollowKeysThatPassOnDuringALongStop`.
