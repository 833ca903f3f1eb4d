# An own transaction was not bounded by what it read

**Found by** a tester who had not written the code.

**How it showed.** A cascade over 12,000 rows of 100 kB ended the peer, and so did 100,000 inserts into a table of 1,000 columns. A 413 was promised.

**Cause.** The limit counted rows and written bytes, but neither read bytes nor cells.

**Fix.** It also counts the size of the rows in the heap. See [work in bytes](../work-in-bytes.md).

**Test.** `OwnLimitsTest`.
