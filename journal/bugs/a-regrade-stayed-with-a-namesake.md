# A regrade stayed with a namesake

**Found by** a study of what the judges leave out.

**How it showed.** West regraded Ada before it had heard of Bo, who had her number. When her number was corrected, Bo had the 9, or nobody.

**Cause.** A correction named one birth, and meant the merged row.

**Fix.** It logs the entries that its author saw, and shows only in their row. See [the design](../what-an-author-saw.md).

**Test.** `4-a-regrade-goes-with-the-entry-that-its-author-saw`, `4-a-regrade-outlasts-a-namesake-who-comes-and-goes`, `4-the-echo-of-a-regrade-goes-with-its-entry`
