# A CHAR without a length, and the size of a TIMESTAMP, limit nothing (open)

**Found by.** The tester of SQL and files.

**Symptom.** `CHAR` takes `abc`, and `TIMESTAMP(0)` keeps fractions of a second.

**Cause.** `TypeNames` gives both no size.

**Fix.** None yet, and none was tried in code. Enforcing the sizes would hold or round stored values. Refusing them would lock out a running network, because every
command reads the folder with the reader that `check` uses. It would take a refusal of new columns alone, where a definition is compared with the one in force.

**Test.** `SizesOfTypesTest`, expected to fail.
