# A killed replacement made a peer irrevocable

**Found by** the test run of guards. `revoke --replace` was killed once the peer had its new files. A later `revoke` reported success, and the peer kept its links.

**Cause.** The authority's register was saved after the peer's folder, and took a certificate from a folder only if it had none at all for that peer.

**First idea.** Save the register first. That leaves the registers that are wrong already, and those that are put back from a copy.

**Fix.** The authority enters every certificate of its own that it finds in a peer's folder and does not know. A revocation that it has stored and not yet published makes a renewal due.

**Cost.** Each use of the authority reads all the peers' certificates.

**Test.** `IssuerTest.aCertificateThatTheRegisterMissedInACrashIsRevokedToo`.
