# A row showed that only a waiting transaction had let through

**Found by** looking for [the same mistake](an-outage-among-300-peers-voided-the-audit.md) in other joins.

**How it showed.** South hid Ada's visit, since it brought an exam of a waiting sheet. Her next exam showed there, though only the visit lets it through.

**Cause.** A message names the transactions that it rests on only if they are unsealed, stuck, or hidden at its sender. A reader can also hide one that is none of these, because it needs another.

**Fix.** While a peer knows of anything stuck, and for ten seconds after, it names every such transaction since the first stuck one (`StuckPeriod`). Readers wait only for those that they hide. A sender that has heard nothing of the outage still names none. Naming all, always, would cost a stamp for each joined row.

**Test.** `2-an-exam-waits-with-a-visit-that-only-its-reader-hides`.
