# A cascade gathered the children of several parents under one

**Found by.** The test run of SQL and files.

**Symptom.** `UPDATE room SET nr = nr + 1` moved the bookings of all rooms to the last one.

**Cause.** An action finds children by their value, after each edit. `UNIQUE` is checked only at the end, so for a while two parents had one value, and the second took both families along.

**Fix.** `log.Ties` notes whose each child is at the moment when a second parent gets the value. A child that is entered while there are two is refused once an action would need its parent. Refusing all such transactions would have been shorter, but the interface checks constraints at the end, so a swap must work.

**Cost.** One more look-up for each edit of a referenced `UNIQUE` value whose foreign key has an action.

**Test.** `3-children-stay-with-their-parent.scenario`.
