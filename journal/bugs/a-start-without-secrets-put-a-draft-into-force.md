# A start without secrets put a draft into force

**Found by.** The test run of the operator's tools.

**Symptom.** A retirement was previewed, and the machine restarted. `up` ran before `secrets/` was mounted, and failed. The next `up` retired the peer, and its rows went. With a mere comment as the draft,
`.applied` forgot its retired schemas, former neighbours and first defaults.

**Invariant.** No start changes the definition of a network that has run.

**Cause.** Only `secrets/p/has-run` said whether it had. `up` wrote `.applied` before it looked at the data folders.

**Fix.** `up` makes that check before it replaces anything (`Launch.Precondition`). `apply` and `laptop` keep the past while there are no secrets at all: only a start drops it.

**Left.** With neither secrets nor data in sight, as for `bundle`, or for `peer` on an empty disk, a network still starts afresh, as the manual says.

**Without `.applied`** a start could retire a peer that was running, as the same test run found. The check for peers that run another definition looked only at those of the draft. It now looks at every folder under `secrets/` (`StartsTest.norRetiresOneOfThem`).

**Test.** `StartsTest.aStartThatFailsForWantOfSecretsChangesNothing` and `aChangeWhileTheSecretsAreAwayForgetsNoRetiredPeer`.
