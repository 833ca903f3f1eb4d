# One message could change too much within a peer

**Found by** trying other shapes of the long text that fanned out. A mapping within south repeats a syllabus in 2,000 rows, and north sets it to 1 MB. South ran out of memory, and again after a restart.
Likewise, real ids for 500 courses with 600,000 exams had not shown after eight minutes.

**Cause.** A peer took all its own steps for a message until nothing changed, and wrote that as one batch. Only what went to neighbours was sliced.

**Tried, and taken back.** A round of the mappings within a peer is cut off as those for neighbours are, and the rest is a `FanOut` of the same wave. What a slice makes is taken in as a message is, by a second piece of work: in the first, the
items that the slice has made fresh again would be fresh to all other rules too. The transaction is not sealed before the last slice, and then shows in one step.

| other option | why not |
|---|---|
| Hold the transaction with a reason | Exchange never looks at holds, so the rows would be made all the same. |
| Write the batch in pieces | A crash would leave half of the work, and the message would count as known when it came again. |

**Its cost.** Such a transaction stays hidden for more turns. The stored record of a fan-out has one more flag.

**What it left.** Bindings are not sliced, and their cost was not traced. Nor is work sliced that no wave waits for: a repair, a supply, or what a laptop gets after it was away. Nor is a round in which a binding has led to one of the changed rows,
or a verdict is revised. A peer that runs out of memory there gets through with a larger `-Xmx`.

**Why it was taken back.** A test run of the fixes let titles fan out to 15,000 rows within a peer that was edited and killed meanwhile. In three runs of three that peer did not come to rest, and some reads lacked a row.
With this change alone undone, it came to rest with no wrong read in 1,236. The fault in it was not found. That load is far commoner than a gigabyte.

**Fix.** The speakers that do not fit into a turn are a job, and [nothing else runs](../trials-and-fan-outs-in-a-bounded-heap.md) until they have.

**Test.** `OwnFanOutsTest`, also with a stop and an own edit amid it, and `SmallHeapTest.aMappingWithinTheReceiverRepeatsALongText`.
