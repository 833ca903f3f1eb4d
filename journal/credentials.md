# Revoking and renewing

**Problem.** At 8910e27 a revocation was a line in a file that somebody had to copy to the revoked peer's neighbours of that day. A peer that
became a neighbour later sent it rows. Clients checked nothing, certificates lasted until 9999, and browsers were told to trust an authority
that could sign for any site. Whatever replaces that has to keep two promises: an offline laptop's edits arrive however late it returns, and
a wrong clock cuts nobody off. No peer's machine has the authority's key.

| how the word spreads | |
|---|---|
| As rows, through the exchange | Mappings need not lead everywhere, and peers with different definitions exchange nothing |
| To each peer's API | The usual `api` is a loopback address, and the call would hand a token to the machine that is being revoked |
| OCSP, or a list at a URL | One machine that must always be up |
| **A signed roster, passed over links, and brought to `link` addresses by the authority** | One peer that is reached is enough. It is exchanged before the engine sees the connection |

| how certificates end | |
|---|---|
| Each peer renews its own, under an intermediate | A thief renews too |
| A new key with each renewal | A secret has to reach every machine, laptops included |
| Links check dates by their own clocks | A peer whose clock is a year ahead, or a forgotten timer, stops the exchange |
| **Renewed for the same key; links judge by the roster's date, HTTPS clients by their own** | A renewal is public, so it rides in the roster. Expiry bounds what a stolen key is worth against browsers, which read no list |

The price is that a peer which hears nobody but the revoked one is never cut off from it, not even by time.

Renewals share the upper 63 bits of their serial number. A revocation so covers renewals that an authority restored from a copy has forgotten,
and the serial numbers in old `revoked` files keep their meaning. The authority's own certificate is issued again under its old key and name, so the upgrade has no
flag day: curl accepted a renewed certificate with the old `ca.crt`. The other side of that is that certificates of 8910e27 stay valid for browsers.

RFC 5280 lets a permitted domain include everything below it, and says nothing of excluding `.domain`. OpenSSL 3 enforces that form, and Chromium,
Node 20, Python 3.11 and JDK 17 and 25 accept a chain that has it. Safari and Firefox were not tried.

**What went wrong on the way.** The authority's own call was at first checked for expiry like a peer's. A test that set its clock back showed
that it could then never correct a roster that was signed with a clock far ahead. It brings only what is signed anyway, so it is no longer checked.

**Keys and stores.** A label with the keys' fingerprint cannot protect a folder of 8910e27, which has none. `has-run` cannot tell new keys from a copy of
the right ones that was made before the first start. New credentials therefore say that they tie all their stores, and an untied store refuses those.
