# Two kinds of foreign key stopped attach

**Found by** a tester who had not written the code. A reference to an unshared column of a shared table ended `attach` at each start. A parent table that its role could only read held each arriving child.

**Cause.** `attach` checks foreign keys itself. It looked for children by the values in an arrival, and locked parents with `FOR KEY SHARE`, which needs the right to update.

**Fix.** After a delete, all children of an unshared column are checked. A parent that may only be read is locked by PostgreSQL's own check, through an update of the child that changes nothing. That would fire the child's triggers, so with those the hold names the grant that lifts it.

**Test.** `AttachedOdditiesTest.aReferenceToAnUnsharedColumnHoldsOnlyTheDeleteOfItsRow` and `AttachCommandTest.aParentThatItMayOnlyReadIsLockedWithoutFiringTriggers`.
