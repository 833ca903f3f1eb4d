# A laptop cannot renumber its own course (open)

**Found by** the test run of the last fixes.

**How it shows.** A laptop enters a course that its campus has under a placeholder, and then corrects the id. For about half of all courses that is refused as `unique`. The same edit at the campus goes through.

**Cause.** The campus binds its placeholder to the laptop's id, and that binding follows the placeholder back. It rests on the laptop's row, but gets its end only from the campus, so the old id goes on showing with the code.
Deleting such a course can hide the campus's course too, depending on the order of two earlier messages.

| tried | result |
|---|---|
| An own edit gives its ends at once to the aliases that are bound to what it unbinds, and an echo goes at once if its alias has another living binding | The new id is taken. The delete still depends on the order of messages |
| The same, but a neighbour's binding to an own id never waits for the edit's return | Both are mended. Of 250 seeds from 33000000 with `cycles,invented_ids,uniques,placeholder_edits,id_churn,undos` and without `hot_rows`, two that passed and one that was too slow had a wrong read (33000172, 33000038, 33000003). In the first an echo showed as a row while an own delete was incomplete. Not kept |

**Test.** `3-a-laptop-renumbers-its-own-course`, a known gap.
