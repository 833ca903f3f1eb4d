# A peer failed when one of two overdue transactions showed before the other

**Found by** entering the logs of [a stalled week](a-repeated-name-sends-a-course-round-its-ring.md) again.

**How it showed.** A `NullPointerException` in `LossFinder` ended the engine's turn.

**Cause.** The overdue waves of one origin have one step prepared, since they may be parts of one commit. It was known only by the first of them. If a later one showed by itself, the prepared step went on with writes that were no longer pending.

**Fix.** A prepared step is found by its writes, and ends when any of them shows.

**Test.** `OverdueWavesTest`
