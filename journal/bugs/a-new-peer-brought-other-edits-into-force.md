# A new peer brought other edits into force

**Found by** a tester, on real peers, and a reading of the manual.

**How it showed.** `up` for a new peer applied a rank that `apply` had just refused, and a kept row went. A draft of a mapping that sent more came into force in the same way, unseen.

**Cause.** `up`, `peer` and `bundle` took the whole folder, with a list of checks of their own.

**Fix.** They take only edits that add peers, with their mappings, their places in the trust of others, and new tables (`DefinitionChange.besidesNewPeers`). Anything else is for `apply`.

**Test.** `StartsTest`.
