# A text in a cell passed for a record of the log

**Found by** a tester who had not written the code.

**How it showed.** After a clean restart, a neighbour that had received the text called its intact store damaged.

**Cause.** Records were looked for at every byte behind the last one, also in the remains of a spare, and anybody can compute a CRC.

**Fix.** Each record begins with a random marker. See [the decision](../log-markers.md).

**Test.** `BatchLogTest.noTextPassesForARecord`.
