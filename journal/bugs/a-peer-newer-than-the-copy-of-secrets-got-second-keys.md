# A peer that is newer than the copy of the secrets got second keys

**Found by** the test run of the operator's tools, with [its revocation](a-peer-newer-than-the-copy-of-secrets-cannot-be-revoked.md).

**Seen.** A laptop was added after `secrets/` had been copied, and the copy was put back. `up` made new keys for the laptop and started a twin, which could not read the laptop's stored log.

**Cause.** All that said which peers have keys was inside `secrets/`, and went back with it.

**Fix.** The authority keeps a certificate for each key in `NETWORK/.issued` too (`RegisterCopy`), beside the definition that names the peer. A peer that is listed there gets no new keys,
and can be revoked. Only certificates of the present authority count, so deleting `secrets/` still starts a network afresh.

**Weighed.** Entering those certificates in the register at once would renew a laptop that had been revoked since the copy. Asking the running peers works only while one is up.

**Cost.** One more file, with no secret in it. A network of an earlier release gets it at its next `renew` or new peer. If that file goes back too and the definition does not, second keys are still made.

**Test.** `IssuerTest.itGetsNoSecondKeys`, and the four around it.
