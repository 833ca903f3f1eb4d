# A CHAR without a length, and the size of a TIMESTAMP, limited nothing

**Found by.** The test run of SQL and files.

**Symptom.** `CHAR` took `abc`, and `TIMESTAMP(0)` kept fractions of a second.

**Cause.** `TypeNames` gave both no size.

**What would not do.** Enforcing the sizes would hold or round stored values. Refusing them in the one reader would lock out a running network and its backups.

**Fix.** They are refused wherever a definition is proposed: by `check`, by a first start, and in a folder that differs from what is in force. `TEXT` and `TIMESTAMP`, which the error
advises, give the same definition, so following it changes no peer.

**Cost.** A network that has them must rewrite them before its next change. A changed folder is parsed once more.

**Test.** `SizesOfTypesTest`.
