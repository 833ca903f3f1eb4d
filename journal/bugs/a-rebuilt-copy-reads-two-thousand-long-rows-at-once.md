# A rebuild of the copy for SQL read two thousand long rows at once

**Found by** CI, in which `SmallHeapTest.aHeldSheetHasAFaultInEachOfItsRowsWithLongTexts` failed on a commit that had passed elsewhere.

**How it showed.** A peer with rows of long texts is killed and started again, and runs out of memory some time later.

**Cause.** The hold was suspected, wrongly. A heap dump had 222 of 238 MB in one answer of `Engine.rows`, by which the copy for SQL is rebuilt. `Rows.page` ends at a number of bytes, but `VisiblePages` joined such pages until it had 2,000 rows. Whether that test's peer rebuilds its copy at all is not fixed by the test, so it passed in most runs.

**Fix.** That answer counts its rows by their weight, as its interface says and as the engine for older formats did. Its callers already read on until an answer is empty.

**Test.** `SmallHeapTest.theCopyForSqlIsRebuiltFromRowsWithLongTexts` removes the copy, so it always rebuilds.
