# A cleared cell could not be entered again

**Found by** `crosswalk-lab shapes --with SITTINGS`, seed 2011, as a regression of this round.

**How it showed.** After an accepted NULL or delete, a new value for that cell was refused as `would_not_show`.

**Cause.** Where a column stands for a row, a correction ends with the row whose value it has replaced. A support's NULL counted as such a value. And a course's title was taken to stand for a row, since one mapping had it and another did not.

**Fix.** A NULL is of no row. The values of a neighbour's row that both mappings read stand for none.

**Tests.** `3-a-card-takes-a-new-resit-after-a-cleared-one` and `a-cleared-title-that-travels-with-exams-can-be-entered-again`.
