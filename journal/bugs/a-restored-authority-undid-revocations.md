# A restored authority undid revocations

**Found by** the test run of guards. `secrets/` was put back from a copy that was older than a revocation. `renew --now` then emptied every peer's list, and a campus with a new bundle linked to the revoked laptop.

**Invariant.** A revocation is never undone by a restore.

**Cause.** An old copy's roster outranks later ones by the clock, on purpose. It replaced the only signed word of the revocation, and the authority never asked for that.

| option | why not, or why |
|---|---|
| A peer refuses a roster that lacks a revocation | Peers that took it and peers that did not would wait for each other's roster, with no link |
| The authority asks peers for their `revoked` files | Those are not signed, so one dishonest peer could revoke all others |
| It asks for their rosters before it signs | Not enough alone: `up` and `apply` renew without asking, and a peer may be away |
| **That, and a peer keeps an outranked roster for as long as it is the only word of a revocation** | The next `renew` or `revoke` that reaches such a peer mends the authority |

**Cost.** `renew` and `revoke` call each peer twice, and fetch a roster from each. Between an automatic renewal by an old copy and the next `renew`, `crl.pem` and new bundles lack the revocation. Peers that had heard of it go on refusing.

**Test.** `DeploymentTest.anAuthorityThatIsPutBackFromACopyRecallsItsRevocations`.
