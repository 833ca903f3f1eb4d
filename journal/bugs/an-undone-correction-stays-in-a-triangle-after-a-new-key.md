# An undone correction stays in a triangle after a new key

**Found by** a tester who had not written the code.

**How it showed.** The undo was acknowledged, and all three kept the 9.

**Cause.** The third peer's ghost under the old key had the correction only in its last statement. It was not listed by its birth, found no heir, and so never learnt of the undo.

**Fix.** Such a ghost is listed.

**Test.** `4-a-correction-is-undone-after-a-new-key-in-a-triangle`.
