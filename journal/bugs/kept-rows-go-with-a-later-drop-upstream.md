# Kept rows go with a later drop upstream

**Found by** a tester who had not written the code.

**How it showed.** West had kept what south's mapping gave. When the mapping from north to south was dropped, west lost north's exams, and the preview had not named it.

**Cause.** A kept mapping still runs on its source's past, so that late edits reach the target. A drop, a rank or a default rewrites that past.

**Fix, in part.** The preview follows kept mappings, and counts those rows. They still go: the source would have to tell what an edition rewrites from what a late edit does, also in a recovery.

**Test.** `ChangeTest.aPreviewNamesKeptRowsThatHaveComeThroughAChangedTable`. `KeptRowsTest.theyOutlastTheDropOfAMappingThatHadFedTheirSource` is expected to fail.
