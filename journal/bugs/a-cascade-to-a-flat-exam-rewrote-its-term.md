# A new number rewrote every exam of the term, by way of a flat exam

**Found by** a study, while it traced a stall after one new number.

**Cause.** A cascade to a flat exam spells the exam's whole key. The unchanged term then counted as corrected, was gathered into the term's shared row, and so was news to all of its exams.

**Fix.** `Derivation.read` takes the parts of a key that a cascade has left as they were for no news.

**Test.** `NewNumbersInATermTest`. Without the fix, one new number takes 965 writes among 200 students and 207 among 10.
