# Open: an undone correction stays at home after two visits

**Found by** a tester who had not written the code.

**How it showed.** The undo was acknowledged, and home kept the 9.

**Cause.** Probably west's ghost goes on sending what it had from east, whose ghost sends it no tombstone.

**Fix.** None yet.

**Test.** The scenario `4-a-correction-is-undone-after-two-visits` is a known gap.
