# A new bundle changed the default of old rows

**Found by** a test run of the operator's tools. A column came with `DEFAULT 1`, which later became 2. A laptop's bundle got only the second definition, so its old rows showed 2. After the laptop had recovered on a new bundle they showed 1, downstream too.

**Invariant.** All that is needed to read a log is kept and deposited with it.

**Cause.** An earlier fix had made old rows keep a column's first default, and had put that in each folder's `.applied`. Two folders need not have seen the same definitions.

**Fix.** When a peer's table gains a column, `GivenDefaults` notes the default in the store. That note goes to every neighbour as a deposit before all transactions, and a recovery takes it back before it reads the log. The folder now only supplies the value for a column that the peer has not yet had.

**Rejected.** An empty transaction in the log would have had an id, a seal and a place in every count. A file under `peers/` would help only if it were copied.

**Cost.** One small deposit for each connection of a peer that has ever gained a column.

**Test.** `GivenDefaultsTest`.

Two tests in `ChangeOfDefinitionTest` had expected own rows to take each new default, since simulated peers have no folder that remembers the first. They now expect what the manual says.
