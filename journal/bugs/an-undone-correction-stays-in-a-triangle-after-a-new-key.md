# Open: an undone correction stays in a triangle after a new key

**Found by** a tester who had not written the code.

**How it showed.** The undo was acknowledged, and all three kept the 9.

**Cause.** Probably the ghosts under the old key pass the correction round.

**Fix.** None yet.

**Test.** The scenario `4-a-correction-is-undone-after-a-new-key-in-a-triangle` is a known gap.
