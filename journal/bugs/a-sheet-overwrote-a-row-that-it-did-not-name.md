# A sheet overwrote a row that it did not name

**Found by** a tester who had not written the code.

**Seen.** `import --upsert` found sittings by their `UNIQUE` script. A resit with a new script replaced the first sitting.

**Cause.** A line that found no row was sent as an upsert. The peer finds those by the primary key, whose missing column had a `DEFAULT`.

**Fix.** Such a line is an insert, so a taken key refuses the batch and names the line. The file cannot be checked for that beforehand: two lines may lack the same part of two keys that are both there.

**Test.** `ImportByUniqueTest.aNewRowDoesNotTakeTheKeyOfAnother`.
