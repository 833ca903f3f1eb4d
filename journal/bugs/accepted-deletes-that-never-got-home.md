# Accepted deletes and NULLs that never got home

**Found by** a tester who played other shapes than student, course and exam, and the judge that varies schemas.

**How it showed.** Home kept a cleared examiner, a deleted thesis or a deleted sitting, and held the examiner's delete for good. A grade that was moved to another student showed under both.

**Cause.** There were five. A NULL was read from the parent's name, and not from the reference. A thesis counted as a part of the student who only names it. The delete of a part went nowhere. An erasure stopped at a mapping within its own peer. And a cleared reference went on following its parent's new key.

**Fix.** `Claimant.cleared`, `Target.isWhole`, `RowsAsCells`, `Transition.erase` and `Referents.asWritten`, in that order.

**What failed.** The first cure of the thesis made any anchor a whole. An address that gave more columns than its student then deleted her. A parent now counts if it is an anchor or gives a value.

**Tests.** `4-an-accepted-null-in-a-reference-by-id-gets-home`, `4-an-accepted-delete-takes-a-row-whose-key-is-its-parents-id`, `4-an-accepted-delete-of-a-resit-goes-round-a-ring`, `4-an-accepted-delete-of-a-sitting-clears-its-column`, `4-an-accepted-null-on-a-card-deletes-its-sitting`, `4-an-accepted-delete-of-a-thesis-clears-its-column-on-a-triangle`, `4-an-accepted-delete-passes-a-mapping-within-its-peer`, `4-an-accepted-null-clears-a-reference-that-a-cascade-has-written`, `4-a-cleared-mentor-does-not-pass-to-her-numbers-next-owner`, `4-deleting-a-large-part-leaves-the-whole`.
