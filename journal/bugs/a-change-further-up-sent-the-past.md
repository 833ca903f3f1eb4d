# A change further up sends the past on (open)

**Found by** the fixer of [new mappings](a-new-mapping-sent-the-whole-past.md), as the price of ending a wait.

**Seen.** South was added behind north, and got nothing of the past. Then the mapping from west to north was renamed, and south was sent west's deleted students and former values.

**Cause.** The repair gives north all of that again under new tokens, and takes back the old. A copy of it may be stuck on its way to an absent peer, and south waits for a stuck row unless it has had the same by a live route.
So north had to pass the past on, as an excuse.

**Tried, and taken back** with [the change](a-changed-mapping-sent-the-past.md) that it was part of. No fault was found in this half. The past of a repair needs no excuse. Its sender marks the ends of what a stable transaction has ended (`Combination.isHistory`), and a claim leaves those out with their derivations (`Delivery.withoutPast`).
A relay then keeps back from a later mapping both the past that a repair brings and the past that it withdraws.

**Its cost.** Nobody waits for a stuck past. If a change moves a row whose delete is held to a route that is cut, the row can go until that route is back.

**Test.** `UnselectedValuesTest.norWhenAMappingFurtherUpIsReplaced`, expected to fail.
