# Attaching again paired rows by their keys

**Found by** a tester who had not written the code. A number that was corrected while detached was held at both sides. A new id made a visitor clash with herself, which took her whole sheet away. A regrade brought back an exam that its origin had deleted.

**Cause.** A row was the peer's only if key and name both agreed, and otherwise new.

**Fix.** It is also the peer's if just one of the two differs (`Reattachment`). One that the peer has deleted since the detachment is listed as orphaned.

**Test.** `AttachedKeysTest.aNumberOrAnIdThatIsCorrectedWhileDetachedStaysWithItsRow` and `anEditWhileDetachedBringsNoDeletedRowBack`.
