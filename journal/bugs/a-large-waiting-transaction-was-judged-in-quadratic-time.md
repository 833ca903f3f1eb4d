# A large waiting transaction was judged in quadratic time

**Found by** the test run of large loads, twice, on a crowded machine: a transaction of 100,000 rows took 311 s where 20 s is usual. A cascade of 290,000 rows showed it again.

**Cause.** The trigger is a claim on the link by which the rows are coming, as when their receiver is away or slow for four seconds. The transaction is then sealed and waits. Each turn that brought more of it, or closed
a claim, had it judged again, and `Excuses` read all its rows so far. Each also read the list of those rows back from the disk, only to add to it.

**Fix.** A transaction that lacks parts is not judged again for a millisecond for every 25 of its rows, unless the link has brought all of it, it is stable, or a stable one waits (`Polling`). So the judgements are spaced in proportion to their cost.
The list is only appended to. One that merely waits for others has no such rest: two that are after each other could take turns for ever.

At first the rest outlasted the last claim, and a small transaction showed a step before the large one that had waited with it. Keeping the excuses between turns would not be safe, since a later end can take one away.

**Cost.** A transaction of 100,000 rows can show four seconds later than it might, if it is excused.

**Test.** `FlatCostsOfLargeWaitsTest`.
