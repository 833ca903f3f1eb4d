# Two fills of one id merged two courses

**Found by** the test run of a registrar's term.

**How it showed.** South and its laptop, out of touch, gave two courses the id 1. Both ended with one course, a grade was gone, and nothing was held.

**Cause.** Only the peer that fills looked for a taken key. For admission, rows under one key simply merge.

**Fix.** A further `unique` fault (`SharedIds`): rows that are spelt apart, one of them under a named placeholder, share an id and disagree in the column that names it. Trust decides as for any `UNIQUE` value, and the loser is held.
It goes only by the rule that names the ids. With any other, two rows that were rightly merged upstream would be held for a changed address.

**What it broke.** The test run of this fix found the undo of a mistyped code refused: until the undo has gone round, the echo under the wrong code looked like a second row. Asking for a real id mended only courses without a fill. Now a row also has the values of its past patches (`3-a-mistyped-code-is-undone*`).

**Open.** The mappings do not look at holds. Until one of the fills is corrected or undone, a mapping that joins exams with that course sends them on under the other's code: `3-two-fills-of-one-id-send-no-grade-to-another-course`.
A verdict cannot stop the binding, since the clash rests on it: it would be stopped once and then pass. Ending the later fill for good at its own peer would mend two-way links only, and drop an acknowledged edit against trust. Both are on paper.

**Tests.** `3-two-fills-of-one-id-merge-no-courses`, `3-trust-decides-between-two-fills-of-one-id` and `3-a-filled-id-and-an-entered-one-merge-no-courses`.
