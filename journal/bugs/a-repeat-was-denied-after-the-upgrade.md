# A repeated request was denied after the upgrade

**Found by.** The test run of an operator's year.

**Symptom.** A request that named the key 2.3 as 2.25 was committed by d496f29. Repeated after the upgrade, it got `id_reused`, and was told to use a new id.

**Cause.** A request's hash is taken of its parsed edits. When keys ceased to be rounded, the hash changed with them, although it is stored.

**Fix.** The hash rounds them itself.

**Test.** `FingerprintTest`.
