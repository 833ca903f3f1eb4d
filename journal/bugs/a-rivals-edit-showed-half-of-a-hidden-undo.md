# A rival's edit showed half of a held or waiting undo

**Found by** a tester who had not written the code.

**How it showed.** The board held home's undo of a 9. An office of lower rank entered 3, and the 9 went, while the rest of the undo stayed hidden. So it did if the undo waited for a peer, or was a NULL.

**Cause.** A relay says all rivals of a cell anew with each update. They name the transactions that entered them, but none that removed one.

**Fix.** An update is held with a removal if it would drop a value that only the hold keeps, and that it does not beat (`HeldWith`). It waits with a waiting one (`RemovalChecks.wouldShow`). Showing only the difference that it makes would hold less, but needs a third checkpoint of each row.

**Test.** `2-a-rivals-edit-shows-nothing-of-a-held-undo`, `-of-a-held-null` and `-of-a-waiting-undo`.
