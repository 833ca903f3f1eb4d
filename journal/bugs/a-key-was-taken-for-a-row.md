# An attached PostgreSQL took a key for a row

**Found by** testers who had not written the code. A reload or a renumbering put one student's values on another. Another campus's corrected key wiped the unshared columns, a waiting edit missed its row or reached the next one, and held values vanished with a new key. A cascade was made twice.

**Cause.** Changes were netted and paired by key, and the peer's stream did not tell a new key from a new row.

**Fix.** [A change is of one row](../postgres-rows-not-keys.md), and follows it.

**Test.** `AttachedKeysTest`, `RandomAdministrationTest`.
