# A seed of the simulator passed by three kilobytes

**Found by** `SimulationTest`, whose seed 23 with `contests` failed after changes that only moved its timing.

**Cause.** Its 23 quiet phases sent 1,997,083 bytes in all, and `TrafficEnds` allows 2,000,000. Each phase came to rest within six seconds. With another timing it sent 2,038,848, of which 1,323,186 were messages and 422,698 pages. Most notices in those pages were repetitions: while a backlog drained, an origin published a wave's whole list again at its first answer.

**Fix.** A long list is published again only a second later, by when most waves are closed. And a message no longer says that it rests on its own wave. That run then sent 1,874,039 bytes, 307,796 of them in pages.

**Still open.** The messages are mostly [speculation on a cycle](../third-pacing.md), so the margin is 6%.
