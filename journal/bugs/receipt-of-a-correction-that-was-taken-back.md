# `arrived` said that a correction shows at home after it had left

**Found by** a test run of the fixes of corrections, on real peers.

**How it showed.** South corrected a grade, and north showed it. Then the approval that had let it through was deleted, and north was back at the old grade. `arrived` still said that north shows the transaction.

**Invariant.** A receipt says `shown` only if each value shows, or a later edit has replaced it.

**Cause.** Losses were looked for among the values that compete in a cell. A correction that has ended competes with nothing.

**Fix.** `Explainer.takenBack` finds the corrections of a transaction whose spells have all ended, not by an edit here, in a row that still shows and with nothing later in their place. The receipt is then `lost`, and names the transaction that ended them.

**Cost.** A receipt reads the archive of each row that its transaction has reached.

**Test.** `TakenBackTest`.
