# `--keep-rows` reached into the past

**Found by** a tester who had not written the code.

**How it showed.** What came between the `apply` in the main folder and that in a bundle was taken back.

**Cause.** Only an addition was dated by the moment at which its source took it.

**Fix.** A removal that keeps rows is dated so too. **Still open** for a mapping within one peer, since a recovery runs those before it has read all such dates.

**Test.** `KeptRowsTest`, of which one is expected to fail.
