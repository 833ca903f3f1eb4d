# A row showed that only a waiting transaction had let through

**Found by** looking for [the same mistake](an-outage-among-300-peers-voided-the-audit.md) in other joins.

**How it showed.** South hid Ada's visit, since it brought an exam of a waiting sheet. Her next exam showed there, though only the visit lets it through.

**Cause.** A message names the transactions that it rests on only if they are unsealed, stuck, or hidden at its sender. A reader can also hide one that is none of these, because it needs another.

**Fix.** A message names them all, and readers wait for those that they hide. In `count --peers 60 --rows 20000 --rate 1000 --seconds 5` that sends 257 bytes for a derived row and not 248, and allocates 0.5% more.
At first they were named only while the sender knew of something stuck. But a wave can also wait for a seal, of which no page tells.

**Test.** `2-an-exam-waits-with-a-visit-that-only-its-reader-hides`, `UnheardOutageTest`.
