# A comment widened a laptop's right

**Found by** a tester who had not written the code, by reading. A `--` comment in a filter of several lines took the rest of the condition along.

**Cause.** The right was written on one line.

**Fix.** It is written without its comments.

**Test.** `OtherSchemasOfLaptopsTest.aCommentEndsNoRight`.
