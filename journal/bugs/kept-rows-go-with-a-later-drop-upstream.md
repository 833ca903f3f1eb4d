# Kept rows went with a later drop upstream

**Found by** a tester who had not written the code.

**How it showed.** West had kept what south's mapping gave. When the mapping from north to south was dropped, west lost north's exams. A new rank or default at south changed them.

**Invariant.** What a kept mapping has sent changes only by a late edit, or when the mapping is put back.

**Cause.** A kept mapping still runs on its source's past, so that late edits reach the target. A drop, a rank or a default rewrites that past.

**Fix.** The source freezes what such a speaker had sent, and logs it (`KeptRows`). See [frozen rows](../frozen-rows.md).

**Test.** `KeptRowsTest`, from `theyOutlastTheDropOfAMappingThatHadFedTheirSource` on.
