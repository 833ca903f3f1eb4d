# A new `api` host locked out the clients of a bundle

**Found by** the test run of guards.

**Seen.** After `apply` of a new host in the authority's folder, HTTPS clients refused the peer at its old address until its bundle was changed too.

**Cause.** The renewal names only the new host, in the certificate and in the authority's name constraints. `Keyring` serves the newest certificate, wherever the peer listens.

**Fix.** The renewal of a peer that has run, or has a bundle, names its former hosts too, until the last certificate that was made for each has expired. The authority's constraints follow the certificates.

**Cost.** A peer can prove a host that it has left for up to 180 days longer than its old certificate could.

**Test.** `NewHostTest`.
