# Status said `failed` as a recovery ended

**Found by** `ScenariosTest.onProcesses`, where `1-an-old-copy-edits-rows-that-it-had-replaced` failed now and then.

**Invariant.** The state is `failed` only while the engine is stopped for a failure.

**Cause.** A recovery begins a new series of steps, and so does its end. The host then closes the store and opens it again, and the old instance fails its open reads. Status took every read that failed for a failed engine.

**Two wrong guesses** came first. One blamed the reading of the ages of holds, and asked a second time without them. The other found that the old instance said `ready` a moment too soon. That was a bug too, and mending it hid this one from the scenario, which only looks again once it has seen `ready`.

**Fix.** Status asks the one who knows: `Keeper` notes a failure before it stops an instance for it. A read that fails for another reason is answered as of the last turn, like one that meets a long turn. The second question is gone.

**Test.** `RunningPeerTest.theStateGoesStraightFromRecoveringToReady` asks without a pause.
