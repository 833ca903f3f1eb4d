# History missed, by time, what a mapping had brought under format 10

**Found by** reading.

**Cause.** The index of the rows that an edition has changed came with format 11, and no upgrade made it for earlier editions.

**Fix.** An upgrade folds each row again, and now lists it in that index too (`Rows.review`).

**Test.** `KeptHistoryTest.whatAMappingBroughtUnderFormatTenIsFoundByTime`, which takes the index out of a store and marks that as an old one.
