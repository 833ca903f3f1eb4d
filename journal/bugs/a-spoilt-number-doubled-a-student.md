# A spoilt number doubled a student

**Found by** a tester who had not written the code.

**Seen.** A list without ids had `7` for the student number `007`. Without `--upsert` she was added again.

**Cause.** `KeyCheck` looked only at the columns by which rows are found, here a generated id.

**Fix.** It looks at the key and at every `UNIQUE` rule, in either mode.

**Test.** `ImportByUniqueTest.aSpoiltNumberIsRefusedInEveryUniqueRule`.
