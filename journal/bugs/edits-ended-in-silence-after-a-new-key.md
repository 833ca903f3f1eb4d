# Edits ended in silence after a new key

**Found by** testers of the connectors and of grading, on real peers.

**How it showed.** A late regrade of an exam that its home had renumbered and then deleted was not listed as an orphan. `arrived` passed for a new number that had lost, and for a regrade of a deleted copy once the student had a new number. A correction that lost by rank was counted as a collision.

**Cause.** `Orphans` took any later row with the ghost's edits for their heir, also one that had died before the edit. `RowReceipt` left out the columns of the key, and looked for a deleted copy only under the present key. `Collisions` did not ask whether the loser was a correction.

**Fix.** An heir counts unless it had died before the correction. A receipt names a corrected key that its row does not show, and a value that came to a deleted copy.

**Left.** A key that loses is named by `arrived` and the receipt, but not by `status`. No random judge checks yet that each edit which counts nowhere is listed.

**Test.** `4-a-regrade-of-a-renumbered-and-deleted-exam-is-an-orphan`, `5-a-correction-that-loses-by-rank-is-no-collision`, `ReceiptsAfterNewKeysTest`.
