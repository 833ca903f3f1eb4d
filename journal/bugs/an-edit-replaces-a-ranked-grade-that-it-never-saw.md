# An edit replaces a ranked grade that it never saw

**Found by** a tester who had not written the code.

**How it showed.** An examiner's offline 9 of rank 10 lost for good to home's 7, which had seen only a later 6.

**Cause.** What an edit saw was one stamp, and every value up to that counted as seen.

**Fix.** In a network with ranks an own value also keeps the latest age that it saw of each origin (`Seen`). That is stored and logged, but not sent. Edits from before keep their one stamp.

**Test.** `5-an-edit-does-not-replace-a-ranked-grade-that-it-never-saw`, `5-an-edit-replaces-only-the-ranked-grades-that-it-saw`.
