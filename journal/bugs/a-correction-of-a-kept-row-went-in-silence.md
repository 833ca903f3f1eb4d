# The correction of a kept row went in silence when its mapping came back

**Found by** a tester who had not written the code.

**How it showed.** The home had deleted the exam during the pause. The host's regrade was then in no table and in no list.

**Cause.** An edit from before its row's end counted as settled, or as waiting for the row's return.

**Fix.** If an edition has ended the row, its corrections are listed as orphaned.

**Test.** `KeptRowsTest.theCorrectionOfOneThatItsSourceHasDeletedIsListedWhenTheMappingIsBack`.
