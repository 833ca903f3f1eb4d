# What came back of an own edit showed half of a held transaction, or was held itself

**Found by** a tester who had not written the code.

**How it showed.** Home held a correction and gave its row a new key. It then listed its own edit as held, and later showed the held note. A valid own grade was likewise listed for a rival that it held.

**Cause.** An echo repeats other values of its row: the corrections that follow a new key, or all rivals of a cell. Any other transaction that repeats a held value is held with it, but an own one may not be.

**Fix.** Readers see an echo without the values of held transactions (`HeldValuesInEchoes`).

**Test.** `2-a-held-correction-stays-whole-under-a-new-key`, `2-an-own-new-key-brings-back-nothing-of-a-held-sheet` and `2-an-own-grade-is-not-held-for-a-rivals`. The last had wanted no hold at all. But the board never saw the rival, whose higher rank therefore stands, and stays held.
