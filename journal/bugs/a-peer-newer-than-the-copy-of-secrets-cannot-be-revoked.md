# A peer that is newer than the copy of the secrets could not be revoked

**Found by** the test run of the operator's tools. A laptop was added after `secrets/` had been copied, and the copy was put back. `up` gave the laptop second keys, and `revoke` revoked only those.

**Cause.** The authority makes keys for any peer of the definition that its register lacks, and a link accepts any certificate of the authority that is not revoked.

**Fix.** The line of a peer's first certificate follows from its name and the authority's key. Second keys get the same line, so revoking either revokes both.

**Still open.** A peer whose first certificate is of an earlier release has a random line, and is revoked only if a roster or [`.issued`](a-peer-newer-than-the-copy-of-secrets-got-second-keys.md) has listed it.

**Weighed:**

- Refuse new keys for a peer of the definition in force. But a new peer is in force, by `apply`, before `up` makes its keys.
- Accept only the certificate that the roster lists. That cuts the real laptop off as soon as the second keys are published.
- Publish a roster with each new peer, and recall the peers' rosters before any keys are made. That should mend it where a peer is up, and is not built.

**Test.** `IssuerTest.alsoIfTheCopyOfTheRegisterIsLostAndItHasGotSecondKeys`.
