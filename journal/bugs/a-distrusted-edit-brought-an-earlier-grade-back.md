# A distrusted edit brought an earlier grade back

**Found by** a tester who had not written the code.

**How it showed.** The board went from home's 9 back to its own 6 when the relay that it distrusts entered a 2.

**Cause.** The relay marks what its edit saw as replaced, and that mark travels without the relay's taint.

**Fix.** The sender, which takes the distrusted winner out, gives the values beneath it as entered. A first try at the receiver did nothing, since that never gets the winner. Which of those values had replaced which is not known, so among them rank decides, as it did before.

**Test.** `5-a-distrusted-relays-edit-replaces-nothing` and `5-a-distrusted-relays-edit-lets-no-third-peer-win`.
