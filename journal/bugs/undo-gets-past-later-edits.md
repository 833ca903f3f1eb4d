# An undo got past later edits, and into other rows

**Found by** the test run of plain use and the test run of the API.

**How it showed.** After 5, 6 and NULL, undoing the 6 showed 5. Undoing an update of a deleted row put its old note into the next row with that key.
Undoing an insert left its later update in another campus's row. And the undo of a delete was refused because the origin accepted deletes in another table.

**Cause.** An undo lifts markers, and a later edit has markers only for what its author saw. The refusal looked at the trust rules of all tables.

**Fix.** Undo goes newest first: `LaterEdits` finds an own edit of the same cells that stands, and the refusal names it. An orphan is exempt if undoing it brings nothing back.
A deleted row does not come back into one that was entered under its key since. The refusal for an accepted delete asks the table that the erasure names.
The other option was to extend each later edit's markers over what comes back. That would make an undo a silent no-op.

**Cost.** Several edits of one cell take several undos, in reverse order.

**Test.** `4-undo-goes-newest-first`. `4-an-override-and-a-delete-are-undone` now undoes its 28 edits backwards.
