# An expect inserted rows

**Found by** a tester who had not written the code. An `expect` of no row with `or_merge` made a row an own one, past its author's rights, so that it outlived its origin's delete.

**Cause.** Each draft that its author had not seen was logged as an insert, unchecked, even if no edit had named it.

**Fix.** Only an edited one is, and that needs the right to insert.

**Test.** `RightsToWriteTest.anExpectEntersNoRow`.
