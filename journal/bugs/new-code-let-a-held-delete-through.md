# A new code let a held delete through

**Found by** a tester of privacy, on real peers.

**How it showed.** A student's delete was held for another campus's exam. A clerk corrected the course's code. The delete was then applied and that campus's earlier transaction held, so three grades went.

**Cause.** The exam came back under its new key as an echo of the recode. That counted as the writer of its reference to the student, and as the later of two remote writers it was held in the place of the delete.

**Fix.** `Blame.hasOnlyMoved`: a transaction that only gives another key to a child which named the removed parent before is not blamed for that parent.

**Test.** `3-a-new-code-lets-no-held-delete-through`.
