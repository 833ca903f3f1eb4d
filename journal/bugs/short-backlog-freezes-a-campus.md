# A short backlog froze a campus

**Found by** the test run of ordinary use.

**Seen.** A campus entered 300 grades offline and corrected them twice. On its return its neighbour, which gathers courses and sends the exams back, showed none of the last marks for a minute, and a local write there waited over 20 s.

**Cause.** The echo of each early transaction came home while the later ones still waited to be launched. The origin's rules read the whole history of the row, so their answer carried the ends of
all later corrections, under the early carrier. The neighbour thus heard that nearly every copy of a course had ended long before it had the replacements. It searched all exams for each end,
kept a copy for each, and compared all those with each other once for every transaction in doubt.

**Fix.** What needs an own transaction that is still queued now leaves with that transaction (`Dispatch.withoutQueued`); no reader could have it sooner. A parent with more than 32 picks of a fact takes no
more if some of them cover it one after another, and relies on those (`Picker.reliesOnCrowd`). And a choice with many doubts relies on twice as many in each round.

Single runs in virtual time on a busy machine, in samples of the profiler (about 100 a second), for 100 students unless it says otherwise:

| option | result |
|---|---|
| Local steps leave a copy idle, and a crowded row takes any copy without an end as the replacement | 4,038 for 50 students. With fewer spare copies, 100 did not end in eight minutes: no copy was without an end. |
| The same, with doubling, and an echo of a parent no better than its source | 798 for 50, and 100 did not end in 45 s. The echo's part made no difference later, and was dropped. |
| The same with chains of picks | Did not end in 45 s. |
| **What needs a queued transaction goes with it**, without chains | 1,421 |
| **And with chains** | 315; for 400 students 777, 833 and 1,059 with crowds of 16, 32 and 64 |

**Cost.** In a parent with more than 32 hidden copies, a transaction relies on another's copy, and waits with it in an outage. The limit was 64 living ones.

**Test.** `FlatCostsOfBacklogsTest`.

**Left.** The freeze is gone, but the cost is not flat: south moves 0.6, 2.5, 7.6 and 22 MB on its disk for 50, 100, 200 and 400 exams. The test of flatness has not passed since it met the fixes of values, and is expected to fail. `threeHundredRegradesTakeUnderFiftyKilobytesEach` guards the fix.
