# The deletes of a lost transaction stayed in force downstream

**Found by.** The tester of backups

**How it showed.** A campus and its only keeper were restored, which lost a delete and an update. Both showed the old rows again. The peers beyond
lacked one row for good, and had NULL in the other.

**Cause.** A recovery's sweep takes back derivations, and no cuts. A cut is final, and went on ending what the restored peers gave again.

**Tried.** Making cuts revisable would touch every reader of ends. New tokens for the origin's whole log would have to be remembered through later
recoveries. Judging at the receiver alone, by a derivation that comes again without its cut, loops on a cycle, where a neighbour hands the cut back.
The first version sent the notice after the greetings, and a gathering peer was handed the cut back before its neighbour had heard.

**Fix.** Each peer notes the transactions whose cuts it has had. Each recovery floods the end of its log, ahead of all messages. A peer with a cut
that is missing there starts over, once for each such notice.

**Cost.** One key for each transaction that brings a cut, and some kilobytes at every peer for each origin that has recovered. After a real loss, the
peers that it had reached answer 503 until they have recovered. Cuts that came before format 7, or before the listed end of the log, are not found.

**Test.** `LostTransactionsTest`
