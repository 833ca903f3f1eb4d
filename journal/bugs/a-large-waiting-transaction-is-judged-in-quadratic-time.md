# A large waiting transaction is judged in quadratic time

**Open.** **Found by** the tester of large loads, twice, on a crowded machine: a transaction of 100,000 rows took 311 s where 20 s is usual. A cascade of 290,000 rows showed it again.

**Cause.** The trigger is a claim on the link by which the rows are coming, as when their receiver is away or slow for four seconds. The transaction is then sealed and waits. Each turn that brings more of it, or closes
a claim, has it judged again, and `Excuses` reads all its rows so far. The peer stays up and gets there.

**Not built.** Excusing nothing while rows keep coming is safe, but needs a time after which to look again, since no notice says that a link has dropped. Keeping the excuses between turns is not: a later end can take one away.

**Test.** `OpenCostsOfLargeWaitsTest`, which is expected to fail.
