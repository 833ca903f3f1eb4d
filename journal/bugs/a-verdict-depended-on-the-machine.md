# The simulator's verdict depended on the machine

**Found by** a build of a fresh clone on a busy machine. A knot's seed used 7.2 s of the 5 s of processor time that a case was allowed, and failed as slow.

**Cause.** The limit was processor time. The same seed took 17.7 s as the first work of a JVM and 6.6 s as its fourth, on a loaded machine: the compiler's warmth and
shared cores both count.

| option | why not, or why |
|---|---|
| Make the five dearest seeds cheaper | The next change of the core tips another |
| Count reads and writes of the store | Rows are cached, so a turn can spin for ever without one |
| Count allocated bytes | Escape analysis makes that depend on the compiler too |
| Counters in the engine | Each new loop would need one, and the shipped peer would pay |
| **Count every backward jump and lambda call of the engine's classes, by rewriting them in the lab's JVM** | It needs nothing of the product, and also ends a turn that would never end |

**Fix.** `WorkLimit` and `LoopCounting` replace the watchdog. Three seeds, played twice in one JVM, differed by under 100 iterations in 39 to 302 million.

**How strict.** Iterations differ in cost: seeds that took over 3 s ran 3 to 99 million a second, with the reference model's time included, on a busy machine. So no count is five seconds for every seed.
The limit is 200 million. Of seeds 0 to 1199, the old limit called eight slow on that machine, and six of those are over the new one. The other two have 26 and 81 million.
One kept seed has 302 million in the 3 to 4.5 s that it takes on a quiet machine, and so has a limit of its own, 335 million, which is five seconds at its slowest rate.

**Cost.** The lab attaches an agent to its own JVM. A loop in `plan` or `value` is not counted, since the reference model runs those too, so a case that has not ended in 20 minutes is given up. A test run of clients found the count repeatable, and for those reasons not quite as strict as the time was.

**Test.** `SimulationTest.aCaseThatWorksPastItsLimitIsSlow`.
