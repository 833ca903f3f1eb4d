# A typed token came back after a restart

**Found by** a tester, on real peers.

**How it showed.** After `revoke --replace`, a copy of only the key and the certificate, and a restart, the old token that the operator had typed worked again.

**Cause.** Only the process knew with which key it had first seen that token.

**Fix.** `TokenKeys` keeps that in a file, once it has seen a token that the authority did not make for this key. It also takes a replacement from any roster, so the peer may be down meanwhile.

**Test.** `ReplacedTokensTest`.
