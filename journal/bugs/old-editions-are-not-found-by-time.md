# Changes of mappings under format 10 are not found by time (open)

**Found by** going through the limits in the manual.

**How it showed.** History lists what a mapping brought or took under format 10 only if it is asked for a row's key.

**Cause.** The index of an edition's rows came with format 11.

**Fix.** None. A migration would have to read every event of every row, archived ones too, and in all stores, since an upgraded one no longer says that it was of format 10.

**Test.** `KeptHistoryTest.whatAMappingBroughtUnderFormatTenIsFoundByTime`, expected to fail. It takes the index from a store of today.
