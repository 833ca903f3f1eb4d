# An import stopped half-way where it need not

**Found by.** The test run of SQL and files.

**Symptom.** A `CHECK` on a defaulted column, or a missing required column, passed the first check. An export of a self-referring table failed at the first batch that referred to a later one.

**Cause.** The check skipped whatever the file left out, as an upsert must. Batches were cut by their size alone.

**Fix.** Without `--upsert` the defaults are checked too. A batch goes on to the last line that it refers to.

**Still open.** A file in which that takes over 100,000 rows is refused before anything is committed, with a way round in two passes.

**Test.** `ImportChecksTest`.
