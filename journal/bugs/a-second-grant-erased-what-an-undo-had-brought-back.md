# A second grant erased what an undo had brought back

**Found by.** The test run of the operator's tools.

**Symptom.** North listed south under `accept_deletes`, and south deleted an exam. North withdrew the grant, and south undid its delete. When north listed south again, the exam went everywhere.

**Invariant.** An undone delete deletes nothing.

**Cause.** The undo ended the erasure at the undo's own time. An origin asks whether an erasure has ever been in the cell, and it had.

**Fix.** The erasure's author also ends it at its birth, as a verdict (`Erasures.isUndone`). That end is earlier than any other, so it follows the erasure everywhere. The reference leaves such erasures out.

**Rejected.** To have the origin pass over erasures that an undo has ended. If a joined row ended the erasure first, as when one transaction deletes both, the undo's end is never sent on.
To refuse the undo would leave the row hidden at south for good.

**Cost.** One more end for each undone erasure. The same logs give other facts only where a grant has been withdrawn.

**Test.** `DeletesBeforeAGrantTest`: with a lost disk, an absent origin, a NULL, and a relay behind a join. Its earlier case was expected to fail, and did so for a fault of its own before it came to the undo.
