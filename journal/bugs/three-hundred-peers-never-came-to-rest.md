# 300 peers never came to rest

**Found by** the audit, with 300 peers on one machine of 32 cores, 1,000 edits a second for three minutes, and no fault.

**Seen.** 120,361 of 180,065 edits had shown everywhere after 550 s, and about two more came each second. All cores were busy. The three largest campuses had 3,088, 808 and 235
transactions that they had not launched, and nearly every peer listed a thousand or more as waiting for those.

**Cause.** Two things kept each other going.

- A relay's work relies on its own queued transactions, so thousands were after each other, and in the end after one that had not left. Every peer decided all of those again in every turn, and each decision
  took a lap over all of them for each step of a chain that ran forward in time. In thread dumps after the load, 20 of 25 busy engines were in `Visibility.decide`.
- An origin that was busy half of the time, and had over 2,000 notices, launched one transaction a second. It was busy with those decisions, and its notices could not become stable before its queue was empty.

An earlier cause, the fixpoint of `Board.stabilise`, had been mended before, and did not show again.

**Fix.** The brake is gone: it never bounded the board, and broke promise 5 by itself. A decision follows each reliance once, and walks each line of blockers once to name the cause. After a decision
that has put many off again, those rest in proportion to their cost, four seconds at most (`Polling`). Transactions in flight and stable ones do not rest, which an earlier try of a rest had not seen to.
With faults, origins also compiled a mapping anew for each claim that they bounded; `Subjects` now keeps those.

Keeping the blockers as a forest, and waking only a root's children, was the other option. It needs no clock, but the listed causes would go stale, and it was not built.

**Cost.** Where thousands wait, one can show up to four seconds later than it might.

**Test.** `DecisionTest`, `FlatCostsOfWaitingTest`, and `BystanderTest.aBusyOriginKeepsNothingBackFromAWellPeerInALongOutage`.
