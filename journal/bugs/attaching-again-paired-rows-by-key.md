# Attaching again paired rows by their keys

**Found by** a tester who had not written the code. A number that was corrected while detached was held at both sides. A new id made a visitor clash with herself, which took her whole sheet away. A regrade brought back an exam that its origin had deleted.

**Cause.** A row was the peer's only if key and name both agreed, and otherwise new.

**Fix.** It is also the peer's if just the key differs (`Reattachment`). Taking a new name under an old id for a correction was tried, and moved a grade to another course after a reload. So that stays held, and the manual has the way on. One that the peer has deleted since the detachment is listed as orphaned.

**Test.** `AttachedKeysTest.afterADetachmentANewIdIsFollowedAndANewNumberHeldUntilItIsRepeated` and `anEditWhileDetachedBringsNoDeletedRowBack`.
