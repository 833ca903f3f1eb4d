# A recovering campus needs a laptop twice

**Found by** a tester who had not written the code.

**How it showed.** With 5,000 grades on it, `waiting_for` drops the laptop, and names it again once the other neighbours have been there.

**Cause.** A recovery takes no rows until it has its whole log, and a link holds 256 KiB.

**Fix.** A laptop's early messages wait on disk (`EarlyMessages`), which frees its window. They are answered only when taken, so nothing changes if the recovery begins anew. `waiting_for` names the laptop until its last has come. A wider window would only have moved the limit into the heap.

**Cost.** Those messages are written once more.

**Test.** `KeepersTest.aLaptopWithManyRowsNeedOnlyComeOnlineOnce` and `suchALaptopIsNamedUntilItHasSentAll`.
