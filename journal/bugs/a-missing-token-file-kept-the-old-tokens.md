# A missing token file kept the old tokens

**Found by** the test run of guards, which deleted `read-token` and wrote a new `token`. Both old tokens went on working.

**Invariant.** A credential file that cannot be read opens nothing.

**Cause.** The two tokens and the revocations were read in one step, and any failure kept all that had been read before.

**Fix.** `Keyring` reads each token by itself, before anything else. One that cannot be read matches nothing.

**Cost.** An editor that empties the file before it writes can give clients a 401 for a moment.

**Test.** `IssuerTest.aTokenWhoseFileIsGoneOrEmptyOpensNothing`.
