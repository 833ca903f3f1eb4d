# A new `api` host locks out the clients of a bundle (open)

**Found by** the tester of guards.

**Seen.** After `apply` of a new host in the authority's folder, HTTPS clients refused the peer at its old address until its bundle was changed too.

**Cause.** The renewal names only the new host, in the certificate and in the authority's name constraints. `Keyring` serves the newest certificate, wherever the peer listens.

**Not tried.** Naming both hosts until the peer has moved.

**Test.** `NewHostTest.andAfterANewHost`, expected to fail.
