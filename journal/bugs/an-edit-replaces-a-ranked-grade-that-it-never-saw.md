# Open: an edit replaces a ranked grade that it never saw

**Found by** a tester who had not written the code.

**How it showed.** An examiner's offline 9 of rank 10 lost for good to home's 7, which had seen only a later 6.

**Cause.** What an edit saw is one stamp, and every value up to that counts as seen. It would take a stamp for each origin.

**Fix.** None yet.

**Test.** The scenario `5-an-edit-does-not-replace-a-ranked-grade-that-it-never-saw` is a known gap.
