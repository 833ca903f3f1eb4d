# A correction under a shortened key never reaches its origin (open)

**Found by** the tester who played a term on schemas that differ.

**How it shows.** North keys a sitting by its time, and south by its day. South's correction goes to midnight of that day, where north has no row. Nothing is listed.

**Cause.** A patch goes to the key that the way back computes. It names its origin row, but a peer finds rows only by key, and a row that several are gathered into names none.
A cure has to place a fact in another row than its key says, in the engine and in the model. That was not tried.

**Test.** `4-a-correction-finds-a-row-whose-key-was-shortened`, a known gap.
