# A resit on a card overwrote the first sitting

**Found by** `crosswalk-lab shapes --with SITTINGS`, seeds 2014, 2067, 2076, 2085, 2088 and 2091.

**How it showed.** A campus typed a first resit on a card. Two hops away, where sittings are rows of one table, the first sitting got the resit's grade, and so it did everywhere. In seed 2088 `status` named a mapping as stopped.

**Cause.** No support gives a value that was typed beside them, so each spoke for it. The sitting's support took it to the sitting's home. Supports under two spellings of one key did not know of each other at all.

**Fix.** In `RowParts`, a support that is only a part leaves such a head to the whole, under whatever spelling that is stored.

**Tests.** `a-first-resit-on-a-card-leaves-a-far-campuss-first-sitting-alone`, `a-regraded-resit-with-an-id-leaves-the-first-sitting-alone` and `a-sitting-is-no-exam-on-a-card-whose-course-has-an-id`.

A resit with an id of its own was no part at all, since `RowColumns` asked only its key. It spoke for the whole exam, and a new course code then lost it everywhere (seed 3). A `UNIQUE` rule now counts as the key does. `a-resit-with-an-id-outlasts-a-new-course-code-beside-a-card` shows that.
