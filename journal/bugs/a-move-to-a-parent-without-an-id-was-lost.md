# A move to a parent without an id was lost

**Found by** the test run of a registrar's term.

**How it showed.** North moved a student from Law to Art. South, which has surrogate ids and none for Art yet, kept her in Law for good.

**Invariant.** An edit beats what its author could see.

**Cause.** Any real value beat any placeholder before rank and time were looked at. In the same way, a move to a parent with a linked placeholder lost at the row's origin, and the old id was then taken for what the placeholder stands for, which merged the two parents.

| option | outcome |
|---|---|
| Every named placeholder counts as real | Against the promise that a real value beats a placeholder, where two campuses insert one row. On paper |
| Only one that an update has put in place of a real value does | It would beat a later or more trusted insert that has no id either. On paper |
| **The same, and once such a one has beaten the real values, the named ones compete again by rank and time** | Taken |

**Wrong guess.** That the order was all. With it alone the student vanished at north, and south held the move: north has her only by a join with her programme, the new programme is there only while north has her, and the old one no longer passed.
So the losers of such a cell go on passing, where the way back joins by it. A second case, a new boss in the student's own table, was stopped as an echo, since the boss's row lacks the key of the row that names her. `Lineage` no longer counts that as a shortened key.

The property tests then found that the exam still vanished where both campuses have surrogate ids, since only computed cells were looked at for the way back, and that an update of a cell which showed a named placeholder did not count as replacing it.

**Cost.** While the new parent has no id, the old one goes on driving filters and keys at that peer, if the cell lies on a cycle and the move was made in a derived row. If the way back also sends the parent, the old one stays at the peer that moved the row: `4-a-moved-exam-takes-its-old-course-away`.

**Open.** If a rule also filters on the parent or sends it, the loser is stopped once the parent gets an id, and the row then vanishes at the peer that moved it, as it did before: `4-a-filled-id-keeps-a-row-that-moved-to-it`.
Letting it pass there too would leave every moved row in its old parent's filters.

**Tests.** `5-a-move-to-a-parent-without-an-id-arrives`, `5-a-move-to-a-parent-without-an-id-reaches-the-origin`, `5-only-a-move-lets-a-placeholder-beat-an-id`, `5-an-exam-moves-to-a-course-that-its-origin-lacks`, `5-a-new-boss-without-an-id-arrives` and `3-a-move-to-an-unknown-parent-merges-no-parents`.

**A cure for both, on paper.** The loser is stopped like any other, and gets a verdict of its own by which it only supports the move. Where a mapping leads straight to the mover, only the rule for the moved row reads that, so the old parent goes.
It would begin only while the winner is a placeholder, and last as long as that winner, so a later fill changes nothing.
