# Unshared values did not survive some arrivals

**Found by** a tester who had not written the code. An undone delete brought a row back without its unshared columns, or stayed held for good if it had an unshared child. A row that was set aside came back with respelt JSON and without a renamed column. An application's `UPDATE` missed a row that was exchanging a `UNIQUE` value. A new key was held for an unshared grandchild.

**Cause.** A row's birth was known only within one round, so one that returned later was taken for another. `to_jsonb` does not keep each value. An exchange deleted the rows and put them back. A cascade went one level deep.

**Fix.** An arriving insert or delete carries its birth. A deleted row is kept in `crosswalk.deleted`, as texts and with its columns' numbers. Rows exchange values by way of spare ones, or else under a lock of their table (`TableWriter`). Cascades go on through unshared tables.

**Test.** `AttachedUnsharedTest`.
