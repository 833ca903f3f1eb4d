# A grade that is cleared between two visits returns at the host

- **Found by** a tester who had not written the code.
- **How it showed.** The host shows its old regrade, and home has none.
- **Cause.** A NULL follows only the matches of its moment, and the host's ghost keeps its correction.
- **Fix.** The NULL's cell says what its author saw, and is accepted when the row returns. See [deletes and undos](../deletes-and-undos.md).
- **Test.** `4-a-null-between-visits-ends-the-hosts-regrade`
