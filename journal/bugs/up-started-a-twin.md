# `up` started a second copy of a bundled laptop

**Found by.** The test run of power cuts and starts

**How it showed.** The copy answered for the laptop, and the two drove each other into recovery.

**Cause.** Nothing noted that a peer lives elsewhere.

**Fix.** A bundle leaves a mark beside the peer's secrets, which plain `up` heeds. Starting the peer there by name removes it.

**Test.** `StartsTest.aBundleHasWhatIsInForceAndItsPeerIsNotStartedBesideIt`
