# A stale route brought an earlier grade back

**Found by** a tester who had not written the code.

**How it showed.** With west offline, east's correction took the board from home's 8 back to home's 5.

**Cause.** West's copy of the 5 had lost only by its age. East's edit marked the 8 as replaced, which counts before age.

**Fix.** Where several routes give one row, a value counts as replaced if its author's later one does.

**Test.** `2-a-stale-route-brings-no-earlier-grade-back`.
