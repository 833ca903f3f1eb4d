# A recovery ran a new mapping over the past

**Found by** reading. A source whose clock was ahead lost its disk before it had the edition, and then sent former values.

**Cause.** The log does not say which of its stamps were drawn before an edition was taken.

**Fix.** Each neighbour's hello names the last edition with which it has met the peer outside a recovery. Later ones start after the whole log (`MissedEditions`).
A neighbour that has lost its disk too, or is not heard, is taken to have had the editions whose mappings concern it.

If that is the new target, nobody knew whether the mapping had run. Since format 15 [the log says so](../when-a-mapping-begins.md), and the neighbours are asked only about earlier editions.

**Test.** In `AddedByAnEditionTest`, `norIfItLosesItsDiskBeforeItHasTheEdition`, `norIfANeighbourLosesItsDiskToo` and `norIfItsRecoveryIsInterrupted`. Also `norIfTheTargetLosesItsDiskToo`.
