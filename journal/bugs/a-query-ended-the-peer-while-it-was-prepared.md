# A query ended the peer while SQLite prepared it

**Found by** the test run of guards, twice. Sixty `WITH` queries, each of which wraps the last one's column in 90 calls, ended the process with a segmentation fault. Forty, each of which names that column three times, took memory outside the heap without end. The read token is enough for both.

**Invariant.** A query is bounded in time, memory and depth, whatever SQLite does with it.

**Cause.** The limits looked at the text. SQLite copies a subquery's expression to each mention of its column, and a `WITH` query to each place that names it, before it runs any instruction, so neither the progress handler nor a limit of length sees that.

| option | why not, or why |
|---|---|
| SQLite's hard heap limit | It is one for the process, so a query could starve the writer of the copy, and it does not bound the stack |
| Refuse what would grow too large | Refuses queries that mean something small, and that PostgreSQL answers |
| Never let SQLite merge a subquery | Conditions would no longer reach an index through a `WITH` |
| **Bound the growth while translating, and keep SQLite from merging only where it could be huge** | An `OFFSET` does that. Both queries are now answered |

Copies of a whole `WITH` query cannot be stopped in that way, so those are counted, and refused past 4 million characters or a depth of about 200 queries.

**Cost.** The bound is coarse. A long statement with several layers of computed columns may lose an index that a merge would have reached.

**Tests.** `QueryTest.chainsOfSubqueriesAreAnsweredHoweverTheyWouldGrowIfMerged` and `withQueriesThatWouldBeCopiedWithoutEndAreRefused`.
