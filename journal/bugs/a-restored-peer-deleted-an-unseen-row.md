# A restored peer deleted a row that it had never seen

**Found by** a tester who had not written the code.

**How it showed.** A key was entered both after the backup and at the restored peer. Deleting or renumbering the second row took the first too.

**Cause.** An own delete ended all births of the merged row.

**Fix.** A delete that names a restored peer's insert, and so not the first birth, spares the other own rows. Sparing them from every delete failed: under a held delete, readers do see two own rows as one.

**Test.** `TwoHistoriesTest`.
