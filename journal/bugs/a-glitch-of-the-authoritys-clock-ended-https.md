# A glitch of the authority's clock ended HTTPS

**Found by** a tester, on real peers.

**How it showed.** North's clock was 90 days ahead for six seconds. For an hour, south then showed a certificate that was not valid yet.

**Cause.** North renewed all certificates by its wrong clock, and then rested for an hour.

**Fix.** A renewal is valid from when its predecessor was made (`Signer.renewal`). The rest ends when the time of day is set by over a day (`CredentialWatch`), which also mends a clock that was behind. The register keeps what had not expired when the newest certificate began, so a later revocation still lists it. Having each peer refuse a renewal that is invalid by its own clock was dropped on paper: a peer with a wrong clock would then let its certificate expire.

**Test.** `IssuerTest`, `CredentialWatchTest`.
