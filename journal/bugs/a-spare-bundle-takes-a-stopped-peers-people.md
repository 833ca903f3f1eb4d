# A spare bundle took a stopped peer's people

**Found by** a tester who had not written the code.

**How it showed.** A stopped peer got its first bundle as a spare, and was started as before. Its people got a 401. 5f680421 left them.

**Cause.** People have one home, and a first bundle moves `people.json` there. Moving it back unasked would let in whoever had been removed in the bundle.

**Fix.** They are only lent (`LentPeople`). The peer takes them back if its store has last run with this folder, and each neighbouring campus has greeted it without finding it an old copy. One was not enough: a tester ran the bundle while that one was down. `user remove` also reaches the spare, if that is still where it was made.

**Cost.** While one of them does not answer, they still get a 401, which says why. A peer without neighbours cannot learn that its bundle has run on another disk.

**Why they must wait.** Take two runs in which south is away when north starts. In one the bundle has never run. In the other it has run on a copy of the data, has met only south, and Ada was removed there.
North's folder, its data and all that it hears are the same in both. So it cannot let Ada in in the first without doing so in the second.

**Test.** `UserCommandTest.aSpareBundleLeavesThePeerItsPeople` and `aBundleThatHasRunKeepsThem`.
