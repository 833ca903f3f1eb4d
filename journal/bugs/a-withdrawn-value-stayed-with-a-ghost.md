# A withdrawn value stayed with a ghost

**Found by** `shapes` (seeds 9 and 395).

**How it showed.** A resit was typed on a card and cleared or undone, and stayed on the card at her home. A corrected title of a department was cleared after a new code, and its home kept it.

**Cause.** A ghost goes on sending corrections until it hears that they are taken back, and these two never heard. The resit's match tests the very value that had gone, so no match was left to carry its tombstone. And the ghost of a course asked its department's later key only for values that flat children repeat.

**Fix.** A match that has ended is found with the value that it needed, which it no longer sends (`Ghosts.withItsNeededValues`). A ghost asks the later key of each parent that it reads.

That uncovered another fault. The end of the value's echo counted as the end of a sitting, which hid the NULL, and the value showed again from under an earlier key. A NULL never goes with a sitting now.

**Tests.** `a-first-value-is-cleared-after-a-new-number`, `a-cleared-first-value-*` and `an-undone-first-value-*` in `scenarios/cards`; `a-null-clears-*` in `scenarios/nested`, of which two were known gaps.
