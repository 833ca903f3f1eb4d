# Attaching again mistook a key's next owner

**Found by** a tester who had not written the code. Both sides deleted student 3 while detached, and the application entered another. She and her exam were taken back. Reading on showed that after a reload with other ids, the student was held but her exams regraded those of the id's former owner.

**Cause.** Without a `UNIQUE NOT NULL` rule, any row under a deleted one's key counted as its edit. A child was paired without asking whether its parent was.

**Fix.** A child of a new or held parent is new. A row most of whose values differ from the deleted one's is new too (`Reattachment`). That is [a rule and no proof](../what-no-comparison-can-know.md).

**Test.** `AttachedAgainTest`.
