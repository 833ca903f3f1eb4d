# A held difference passed unshared columns to a newcomer

**Found by** `RandomAdministrationTest` with long stops, once, on a busy machine.

**How it showed.** A student was deleted elsewhere during a long stop, and a newcomer got her number. His exam had her exam's unshared remark.

**Invariant.** What is stored to be written later says by itself which rows are one.

**Cause.** A comparison pairs the two by their number, and the peer's history then parts them into a delete and an insert. That was done while writing. If PostgreSQL refused the rows, the hold got them as they were paired, and its retry wrote an update.
The judge has a `CHECK` that refuses some values for a while, so it is likely what the seed met. The failed run's story was not kept, and six more runs of that seed passed before the cure.

**Wrong guesses.** That the delete and the insert had to be one transaction, that some ids had to be filled before the stop, or that an edit of the exam had to be waiting. All 18 combinations of those passed.

**Fix.** What may be held is parted first (`PeerCopy.Writing`).

**Test.** `AttachedAfterLongStopTest.norIfTheDatabaseRefusesHimAtFirst` and `norDoesARefusedSuccessorUnderHerKey`, which failed every time.
