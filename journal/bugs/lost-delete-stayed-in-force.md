# The deletes of a lost transaction stayed in force downstream

**Found by.** The test run of backups

**How it showed.** A campus and its only keeper were restored, which lost a delete and an update. Both showed the old rows again. The peers beyond
lacked one row for good, and had NULL in the other.

**Cause.** A recovery's sweep takes back derivations, and no cuts. A cut is final, and went on ending what the restored peers gave again.

**Tried.** Making cuts revisable would touch every reader of ends. New tokens for the origin's whole log would have to be remembered through later
recoveries. Judging at the receiver alone, by a derivation that comes again without its cut, loops on a cycle, where a neighbour hands the cut back.
The first version sent the notice after the greetings, and a gathering peer was handed the cut back before its neighbour had heard.

**Fix.** Each peer notes the transactions whose cuts it has had. Each recovery floods the end of its log, ahead of all messages. A peer with a cut
that is missing there starts over, once for each such notice.

**Cost.** One key for each transaction that brings a cut, and some kilobytes at every peer for each origin that has recovered. After a real loss, the
peers that it had reached answer 503 until they have recovered. Cuts that came before format 7 are not found.

**Older deletes.** The list first had only the last 2,000 transactions. One further back can be lost if its keeper has lost its disk too, and a recovery [now knows that](a-loss-that-nothing-reported.md).
It then lists its whole log, which costs every peer 8 bytes of heap for each transaction. Listing it at every recovery would have spent that where nothing can be lost. A chain from each page to the one
before would name the gaps exactly, but old pages have none. A keeper that was retired or revoked says nothing, so the short list remains for that.

**Test.** `LostTransactionsTest`
