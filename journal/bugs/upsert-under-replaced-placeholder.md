# An upsert under a replaced placeholder never showed

**Found by.** The second test run of the clients.

**Symptom.** An import of an export that was made before the real id came was acknowledged, lost by rank, and kept the row alive.

**Cause.** The editor looked the key up without its bindings, and made an insert of it, which the binding then merged into the row.

**Fix.** A key that is absent is resolved first. An upsert changes the row with the real id, and an insert is a duplicate.

**Test.** `3-a-replaced-placeholder-still-names-its-row.scenario`.
