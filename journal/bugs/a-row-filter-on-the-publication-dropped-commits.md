# A row filter on the publication dropped commits

**Found by** a tester who had not written the code.

**How it showed.** With a `WHERE` on the publication `crosswalk`, commits on the other rows were never sent, and nothing was reported.

**Cause.** The publication's tables were set only if their names differed.

**Fix.** `Installation` also sets them if one has a row filter or a list of columns.

**Test.** `AttachedKeysTest.aRowFilterIsTakenOffThePublication`
