# Two copies of one folder can make the same id (open)

**Found by** working out the scheme for [generated ids](../ids-and-expectations.md).

**How it shows.** Two copies that know nothing of each other each count on from a random place. With 10,000 ids in each they meet once in 2.5 million times, and that is reported.

**Narrowed.** A data folder that is put back from a plain copy [now counts as restored](a-snapshot-passed-for-its-disk.md), and takes its ids from the other half of the range. One backup that is restored twice remains.

| tried on paper | why not |
|---|---|
| Start at a place that the clock gives, a block a minute | The range lasts 95 years so. But an import of 100,000 rows uses 100 minutes, and a second restore within those collides for certain |
| Spread the clock over the range by the golden ratio | Copies that start within a day are 250,000 ids apart at least, and a month later it is chance again. That would pass the test and mend little |
| Count the restores with the credentials, and give each a fiftieth of the half | Two machines with copies of the credentials count alike, and would then meet fifty times as often |

Copies that share all their state can differ only by the clock and by chance, and 15 digits have no room for a fine enough clock. More digits are rounded by JavaScript and spreadsheets.

**Copies that have drawn the same lots** met for certain. That is no bad luck: a machine that is copied with its memory has drawn already. The place is now the random start *plus* the minutes of the time of day, and a pause of two minutes ends a block.
So such copies are a thousand ids apart for each minute between their uses, and ids still grow within a run. For independent copies a constant added to a random place changes nothing, which the clock alone would have spoilt.

**What remains** is chance, and two clones that are used in the same minutes. A copy that makes its 10,000 ids one by one with pauses uses more blocks, and so has a greater chance.

**Test.** `TwinIdsTest`.
