# A shortened key split a transaction, and stopped its deletes

**Found by** a test run of [the fix for shortened keys](correction-misses-a-shortened-key.md).

| how it showed | cause | fix |
|---|---|---|
| A correction showed at home a step after its transaction | Home looked the row up once the patch showed | It does so when the patch arrives, hidden |
| A bad correction held others, and the rest of its own transaction showed | The copy began with home's transaction, which took the blame | The copy has *strayed*, and at home begins with its source. Home logs one transaction for each source |
| The correction of a laptop's row skipped its campus | The stop for echoes under another key also took the copy, on its way back | A strayed patch may leave the table of its row |
| An accepted delete or NULL did not get home | Erasures were left out | They are looked up and copied like patches |
| With two rows under one key, a correction reached neither | It named no row | On a cycle it names the row whose value it replaces, and leaves the other's as a loser |

Recalling the key with each insert would make the look-up needless. It was dropped on paper: home would have to learn every row's shortened key, and log a second entry for each.

**What failed.** Looking up a hidden erasure: the row ended with home's transaction, before the delete's own showed. The simulator saw that in 4 of 300 seeds with computed keys. An erasure is now looked up once it shows, and so is a patch in a table that rules within the peer read.

**Cost.** One transaction of home for each that has such a correction. An accepted delete that was made before the upgrade takes effect with it.

**Open.** Behind home, a peer that has the row under its whole key gets the correction with home's transaction, a step after the rest: `2-a-correction-under-a-shortened-key-shows-whole-behind-home`.
So does home in those two cases, and it may if more than 200 such rows come at once.

**Tests.** `2-a-correction-under-a-shortened-key-shows-with-its-transaction`, `2-a-correction-under-a-shortened-key-is-held-with-its-transaction`, `2-a-bad-correction-under-a-shortened-key-holds-no-other`,
`4-a-correction-under-a-shortened-key-reaches-the-laptops-campus`, `4-an-accepted-delete-finds-a-row-whose-key-was-shortened`, `4-a-correction-finds-one-of-two-rows-under-a-shortened-key`.
