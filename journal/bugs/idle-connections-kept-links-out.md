# Idle connections kept links out

**Found by** the test run of guards, in the code.

**Seen.** With 1,024 silent connections to a link port, neither a laptop nor `revoke` got in.

**Cause.** At its limit of handshakes, a peer closed the newcomer.

**Fix.** It closes the oldest incoming handshake of the host that has the most. Links that are up, and calls that it has made itself, are left alone.

**Cost.** One look at the open handshakes for each call beyond the limit. A flood from the laptop's own address can still end its handshake, if it opens 1,024 connections in that time.

**Test.** `CrowdedPortTest`.
