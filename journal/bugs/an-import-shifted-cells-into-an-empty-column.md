# An import shifted cells into an empty last column

**Found by** the test run of clients. Under the header `student,grade,note`, the line `1,8,5,` went in as grade 8 with the note `5`.

**Cause.** `RowReader` let any number of empty cells pass beyond the header.

**Fix.** A line may be wider than the header only if no line is narrower. A file in which every line is shifted alike still cannot be told from one with trailing separators.

**Cost.** A file with stray separators at the end of only some lines is refused.

**Test.** `ImportChecksTest.aLineWithACellTooManyIsRefusedThoughThatIsEmpty`.
