# `up` applied a type that `apply` had refused

**Found by** a tester who had not written the code.

**How it showed.** The folder had a new peer, and `DECIMAL(3,1)` for a column with a 100 in it. `up` put that into force, and the campus's own sheet was held. A `REAL` rounded a 16-digit integer under either command.

**Cause.** Only `apply` asked the peers for their values, and only for a `DECIMAL`.

**Fix.** Both commands use `Misfits`, which knows a `REAL`'s limit too.

**Test.** `MisfitsTest`.
