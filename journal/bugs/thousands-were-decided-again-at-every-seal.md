# Thousands were decided again at every seal

**Mended in part.** **Found by** the audit with 300 peers, after [the cause before this](a-hub-fell-behind-on-its-own-fan-outs.md).

**Seen.** With no fault, at 1,000 edits a second for three minutes, 146,063 of 180,065 edits showed everywhere after 375 s, and 146,414 after 775 s, on a machine that other work shared. The audit gave up there.
The network then did come to rest, 38 s after the audit had been judged, with no difference in 1,179,613 rows. So it is no deadlock, but a cost.

50 peers on six cores show the same (`week --peers 50 --rows 100000 --seed 11 --rate 1000 --seconds 90 --load-transaction 200`). The hub has some 2,000 transactions that it has not launched, and work for its earlier ones has relied on those.
So some 3,000 wait at every peer until the hub's queue is empty. In profiles after the load, `Visibility.decide` took 42, 42, 52 and 82% of four peers' time.

**Invariant.** A decision costs as much as what may have changed.

**Cause.** All that waited for an unsealed transaction was decided again after any news. The [rest](three-hundred-peers-never-came-to-rest.md) between such decisions is four seconds at most, and counts from the start of the turn,
so a peer with a tenth of a core had little of it. Every hop of the hub's next transactions queued behind those turns, and the hub launches more only as it seals.

| option | why not, or why |
|---|---|
| Rest for longer | What could show would wait as long. On paper |
| Wake each when its blocker is sealed | In a chain that runs forward in time every seal wakes all before it. On paper |
| Take no edits while the queue is long | It would bound the backlog, but an own edit may not wait. On paper |
| Keep work from relying on queued transactions | Marks would then advance, which is the real cure. It changes what exchange may leave out, and was not tried |
| **Leave each out until the latest unsealed transaction that it is after is sealed** | It cannot show sooner, so nothing shows later for that |

**Fix.** `SealWaits`. It takes them only once they are many, and has all decided again now and then, and at each new connection, so that their holds name a present cause and the neighbours are asked.

One that waits for a stuck part of its own is not taken. It is not polled anyway, and an own one among them would keep back those after it for the whole outage.

**Checked.** In a build that takes them however few they are, and for the full 64 s, 4,000 seeds from 510000000 left out some 5,800 transactions. None stayed waiting, and the 18 wrong seeds are wrong in the usual build too.

**Measured after.** One run of the 50 peers, on eight cores of a machine with a load average of 170 to 240. In 20 s the hub launched 155 transactions, and three peers went through the notices of 173 to 180 each. The network was at rest 580 s after the load began, with no difference in 498,561 rows. It had no `--audit`, and 231 deliveries were never named by a step; whether those were only overwritten unseen was not checked.
The run before the fix was stopped after 390 s, on a quieter machine, so the two times say nothing of the gain. 300 peers have not been run with it here.

**Cost.** Where thousands wait, a hold can name an outdated cause, and a peer can report that it is busy, for up to 64 s.

**Left.** Nothing becomes stable until the hub's queue is empty, so rows keep their whole history at hand. One campus spent a turn of over 12 s in `Picker.replace` and the joins of a crowded course, while the others idled. `FlatCostsOfBacklogsTest` is expected to fail for that.

**Test.** `FlatCostsOfWaitingTest.otherTransactionsDoNotHaveAllThatWaitDecidedAgain`.
