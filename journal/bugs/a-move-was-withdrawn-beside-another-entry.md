# A move was withdrawn beside another campus's entry

**Found by** `crosswalk-lab rights`, seeds 153, 183 and 251, once a laptop's move was a correction again.

**How it showed.** An exam that two campuses had entered was moved, or one campus entered an exam under the key to which another's had been moved. The exam flipped between its keys until the chase was stopped, and could lose a remark.

**Cause.** Each entry takes the move to its own home. It read its key from the merged row, where that was the other entry's insert, or a correction that seemed to be for the other entry alone. So it stopped saying the move, and its home gave it under the old key again.

**Fix.** An entry reads the move that names it (`Derivation.keyOfThisEntry`, `isOnlyAnotherEntrys`). The first had been done for students only.

**Tests.** `4-an-exam-that-two-campuses-have-entered-is-moved-by-a-third` and `4-a-move-outlasts-another-campuss-entry-under-its-new-key`.
