# A mapping that was put back emptied the cell of a held regrade

**Found by** a tester who had not written the code.

**How it showed.** South held a regrade and showed the old grade. After the mapping was dropped and put back, it showed none.

**Cause.** After the break the row starts anew, with each cell's present value alone. The old grade came too, but in the statement that had ended.

**Fix.** While that part of the start is held, readers see what the same source had last shown there (`OldScales`). Not in a reference or a `UNIQUE` column, where the old value may mean another row by now.

**Test.** `RemovedByAnEditionTest.aHeldRegradeLeavesTheOldGradeWhenItsMappingIsBack`.
