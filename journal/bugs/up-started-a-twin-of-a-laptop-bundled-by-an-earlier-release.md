# `up` started a twin of a laptop that an earlier release had bundled

**Found by.** The second test run of the operator's tools.

**Symptom.** After an upgrade, a plain `up` in the main folder started the laptop there too, on an empty disk, beside the real one.

**Cause.** The cure for twins was a mark that `bundle` writes, and earlier releases wrote none.

**Fix.** Both released versions mark a bundled peer as having run, and every peer notes in its folder of secrets which definition it runs. So a peer that has run, but has left neither that note nor data here, has run elsewhere.
Doing without the new mark altogether was considered. It is still needed for a peer that ran here first and was bundled later. One that an earlier release moved in that way cannot be told from one that is merely stopped.

**Cost.** Where a machine is rebuilt from a copy of the secrets that lacks those notes, `up` says that it needs `--only`.

**Test.** `StartsTest.aBundleHasWhatIsInForceAndItsPeerIsNotStartedBesideIt`.
