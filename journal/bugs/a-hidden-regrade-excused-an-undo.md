# An undo showed in half while a campus returned

**Found by** `faults --virtual --offices`, once its checkers were [stricter](../what-a-wait-may-be.md).

**How it showed.** The undone mark went, and the pupil kept the undone value.

**Cause.** Whether a removal had left a copy was judged on all events. A later edit, which readers did not see yet, covered the copy up.

**Fix.** If a later event of the row is hidden, it is judged as of the removal.

**Test.** `2-a-later-regrade-does-not-excuse-an-undo`.
