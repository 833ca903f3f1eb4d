# A late laptop's stand-ins had only what showed

**Found by** a tester who had not written the code.

**How it showed.** After an upgrade from format 9, its held sheet left the peers beyond, a campus's own exam lost its student, and undos changed nothing.

**Cause.** Stand-ins were made only of rows and values that the campus showed.

**Fix.** `RowStandIns` reads which transaction has ended each fact, and which are held. Ended rows with placeholders are left out: bringing those back held a whole sheet for a parent that had since got its id.

**Test.** `HiddenValuesTest`, and `ConversionTest.norDoesTheRowOfAnUpdateThatIsHeldFurtherOn`.
