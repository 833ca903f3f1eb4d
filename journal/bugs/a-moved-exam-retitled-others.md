# A moved exam retitled the others of its new course

**Found by** a test run of the fixes. It is a regression of [the fix for corrected titles](a-corrected-title-did-not-reach-flat-exams.md).

**How it showed.** North corrected the code of a flat exam. South, which has surrogate ids for courses, sent a title back, and another exam of that course lost the title that had been typed in it. A move at south did the same.

**Invariant.** An edit changes only what it names or newly implies.

**Cause.** The moved exam gets its course's title under the stamp of the move. That goes out again as an update of the course's title, and so carried as a correction.

| option | outcome |
|---|---|
| Let no restated title carry, as for a code | On paper: a title that a third campus corrects in a flat exam would again not get home |
| Leave out what is invented, or comes of the host's own edit | On paper: it misses a move at the host's laptop |
| **Mark what a move has only looked up** | Taken: `Fact.LOOKED_UP`, which is passed on, and does not count as a correction |

**Cost.** Such facts get new tokens, and are sent again after the upgrade. The titles that they had replaced come back.

**Tests.** `4-a-moved-exam-retitles-no-other-exam`, `4-an-exam-that-the-host-moves-retitles-no-other-exam`, `4-a-moved-exam-replaces-no-corrected-title`.
