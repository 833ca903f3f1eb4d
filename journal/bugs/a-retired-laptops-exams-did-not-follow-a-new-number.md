# A retired laptop's exams did not follow a new number

**Found by** a tester, on real peers.

**How it showed.** After an upgrade from format 14, an office renumbered a student. The whole sheet of a laptop that was retired or away left her home, and another campus held the number.

**Cause.** Only the author of an old reference gave it the note that says whom it is for.

**Fix.** Any peer that has such a reference without a note gives it one (`EarlierReferences`). The support of an old insert tells its format at every peer, so rows of later formats cost nothing.

**Test.** `EarlierReferencesTest`.
