# One held remote row kept an own edit from all the rows that it derives

**Found by** the test run that played a term on schemas that differ.

**How it showed.** A mapping within south bills each student the current fee. A visitor was held for a `CHECK`. South raised the fee, and every bill kept the old one.

**Cause.** The new fee also starts a value in the visitor's bill, whose insert is held. Only the direct part of an own transaction was spared from waiting for that.

**Fix.** Its derived part too waits only for an insert that is wholly this peer's (`View.mayWaitFor`).

**What failed.** Looking only at who started the row: if the visitor is older than the fee, that is an own transaction.

**Test.** `3-an-own-change-waits-for-no-held-visitor`.
