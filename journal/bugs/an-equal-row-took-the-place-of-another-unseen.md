# An equal row took the place of another unseen

**Found by** a test that failed on a busy machine. A row was deleted and entered again with the same values, and both showed in one step. The new row had the old one's unshared columns, and a waiting edit reached it.

**Cause.** A step named a row only if its values had changed, or it had moved.

**Fix.** It also names one that its origin has entered anew. A row that many give, as exams give their course, stays the same. Some applications save a list by deleting and entering it, so unshared children stay, and the old unshared columns are kept in `crosswalk.deleted`.

**Test.** `AttachedKeysTest.aLaterRowWithTheSameValuesGetsNoUnsharedColumns`, `MergedEditsTest.aLaterRowWithTheSameValuesIsNotTheOneThatWasRead`.
