# A sheet dropped a cell of the key

**Found by** a tester who had not written the code.

**Seen.** A sheet that found seats by their student moved one to another room, which is part of the key. It said "Committed 1 row", and the room stayed.

**Cause.** An upsert names its row by the key, so `Upserts` put the old key in the place of the typed one.

**Fix.** A line that changes the key is an update, with its foreign keys' actions.

**Test.** `ImportByUniqueTest.aColumnOfTheKeyIsChangedLikeAnyOther`.
