# Open: an undo waits for the absent third peer of a triangle

**Found by** a tester who had not written the code.

**How it showed.** The undone 9 stayed at the connected host until the board returned.

**Cause.** The absent peer's copy has the 9, which is later than the restored 5.

**Fix.** The undo is now listed as waiting, which it should not have to.

**Test.** The scenario `4-an-undone-regrade-goes-while-a-third-peer-is-away` is a known gap.
