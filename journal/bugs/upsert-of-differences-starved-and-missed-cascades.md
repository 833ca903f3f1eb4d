# An import of differences starved on a busy table, and left a cell to a cascade

**Found by.** The test run of the latest fixes.

**Symptom.** An upsert of 10,000 rows failed as `stale` while another client edited that table. Where a file handed a code to another row, a child went with the old one, although its line named the code.

**Cause.** Both came with sending only what differs. Every other cell was expected to stay, and expects are checked before the batch's own actions.

**Fix.** Only the rows that are changed are expected, and only to be there: another's edit of a cell that is left out counts as the later one. A reference to a `UNIQUE` value that the batch replaces is sent although it is the same.

**Test.** `ImportEchoTest`.
