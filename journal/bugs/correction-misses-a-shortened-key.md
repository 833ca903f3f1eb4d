# A correction under a shortened key never reached its origin

**Found by** the test run that played a term on schemas that differ.

**How it showed.** North keys a sitting by its time, and south by its day. South's correction went to midnight of that day, where north has no row. Nothing was listed.

**Cause.** A patch goes to the key that the way back computes. It names its origin row, but a peer finds rows only by key.

**Fix.** Home looks the row up in its log, and logs that row's key, as recalled cells, where the patch has arrived (`log.StrayPatches`). A rule at home copies the patch there (`plan.StrayRules`), so an undo or a later edit follows as any does.

| option | outcome |
|---|---|
| Send the whole key out, hidden | On paper: it would leave the peer, and no mapping selects it |
| Keep the way from every own row's shortened key to its own | On paper: a second record for each row |
| Home enters the value itself | On paper: the author's undo and rank would no longer apply |

**Cost.** If the latest value that its author saw was not written with the row, home reads its log from the start to find it.

What this left has [a page of its own](a-shortened-key-split-a-transaction.md).

**Tests.** `4-a-correction-finds-a-row-whose-key-was-shortened`, `4-a-correction-finds-a-sitting-by-its-day`.
