# A comparison forgot what the log said of keys

**Found by** a tester who had not written the code. After `ALTER ... USING` had shifted the students' numbers, one of them lost her unshared columns at the other campus. So did a student whose number or key was corrected in a commit that also truncated another table, or was very large.

**Cause.** Once the log could not give all values, rows were paired by their names alone, although it still told which rows had kept their keys. An update after the rewrite was also replayed, and brought one new number among the old ones.

**Fix.** The rest of the log is read for its deletes and new keys (`KeyTrail`), and those pair the rows first. A temporary slot gives the snapshot, and the old one is read up to just that place; dropping it first had left a gap. The catalogue's versions say which columns may have been rewritten (`Alterations`). If those are the keys, names decide, or else values that only one row has.

**Test.** `AttachedKeysTest.aStudentKeepsWhatIsHersIfHerNumberChangesBeforeAComparison`, and the same for a guest.
