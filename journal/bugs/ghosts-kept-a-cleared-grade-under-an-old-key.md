# Ghosts kept a cleared grade under an old key

**Found by** the random stories of `crosswalk-lab regrades`.

**How it showed.** After a new key, an undo or a NULL never took effect at some peers of a triangle.

**Cause.** Two ghosts each took the other's copy as proof that the correction stood. A deleted copy hears nothing more once its row has another key, and went on sending what it had heard last.

**Fix.** Only the same edit by no further place bears a value out (`Cell.bearsOut`). A deleted copy sends only what the later key hears too. It keeps the other values for its matches: dropping them closed a filter, and took a third peer's correction from home.

**Test.** `4-a-cleared-correction-leaves-a-triangle-after-a-new-key`, `4-an-undo-passes-a-deleted-copy-after-a-new-key`, `4-a-correction-stays-beyond-a-deleted-copy-whose-filter-closes`.
