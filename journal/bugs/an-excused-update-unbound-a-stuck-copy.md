# An excused update unbound the copy that a stuck route had brought

**Found by** the simulator, while lost disks were being tested, with one paused relay in a diamond.

**Seen.** A row's `UNIQUE` value was changed. Until the relay was back, the old value showed in a second row, under a placeholder.

**Cause.** Each route had brought the row under a placeholder of its own, and bindings made them one. The end of the old value came by the live route, and ended every binding that rested on it. The stuck route's copy had no end yet, and so was left alone.
The update showed by an excuse, since it had reached that column.

**Fix.** That is a loss like those of values (`Losses.addLostBindings`): there is no excuse while a binding goes and a row that it places still waits for the same end.
Giving that row the end at once, as is done for own edits, would leave its existence as an empty row.

**Cost.** Such an update waits for the absent peer.

**Left.** The reverse: a binding from the stuck route stays, while rows that it rests on go (`OpenCasesTest.anExcusedUpdateRenamesNoPlaceholder`). A claim does not say which placeholder it is about, so any binding that has ended excuses it.

**Test.** The kept case `an-update-unbinds-a-row-whose-end-is-stuck`.
