# A merge changed children outside a person's rights

**Found by** a tester who had not written the code. Filling a room's id was a 403 for its bookings, but inserting the room with its code gave them that id all the same.

**Cause.** Each kind of request had its own check, and that of a merge looked only at the two rows.

**Fix.** One rule judges what she may write, and it knows only effects: a row before and after, with its columns (`Permission.toCause`). Edits, cascades and undos give theirs, and `SideEffects` lists the rest, now with the children that follow an id.
They are still judged as they arise. One check at the end would come after a 409, which tells of hidden rows, and the contract wants each edit to meet the condition.

**Test.** `RightsToWriteTest.anIdReachesOnlyChildrenThatSheMayWriteWhicheverWaySheGivesIt`.
