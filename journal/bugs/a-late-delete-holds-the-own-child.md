# Open: a late delete holds the own child

**Found by** reading the code.

**How it showed.** A laptop ended a visit offline, before an exam was entered. The host's own appeal against that exam was then held.

**Cause.** By their stamps the parent never came, so its events are taken back, and no delete is left to hold.

**Fix.** None yet.

**Test.** `3-a-late-delete-is-held-and-not-the-own-child` is a known gap.
