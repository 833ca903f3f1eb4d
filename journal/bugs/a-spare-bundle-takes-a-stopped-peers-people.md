# Open: a spare bundle takes a stopped peer's people

**Found by** a tester who had not written the code.

**How it showed.** A stopped peer got its first bundle as a spare, and was started as before. Its people got a 401. 5f680421 left them.

**Cause.** People now have one home, and a first bundle moves `people.json` there.

**Fix.** None yet. Moving it back unasked would let removed people in again, which was worse.

**Test.** None yet.
