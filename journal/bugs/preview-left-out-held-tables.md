# A preview left out a table that the change emptied

**Found by.** The test run of changes

**How it showed.** A new `CHECK` held a transaction, and its rows in another table went with it.

**Cause.** The preview followed mappings alone.

**Fix.** It names all tables of a peer with new constraints, and on a line of their own the other tables of each peer that it reaches.

**Test.** `ChangeTest`
