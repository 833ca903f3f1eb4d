# Rows that are cells elsewhere

**The problem.** One campus has a row for each sitting, and another a card with a column for each. The same goes for a thesis that is a column of its student, and a link that is a reference. The core knew only whole rows, so a cell's edits lived and moved with the wrong one.
A tester's random histories with mappings both ways failed in 168 of 900. A study traced 21 scripts, and left 72.

**The decision.** Such a column behaves like the row that it stands for. A peer knows it from its own mappings (`RowColumns`).

| a row | its column | class |
|---|---|---|
| is inserted | gets its first value, unless the card was entered as a card | `Draft.newSiblings` |
| has its own birth, and speaks for itself | is spoken for by the support that gives it | `RowParts` |
| ends, and its ghost goes on returning corrections | ends, and its corrections show no more and lapse | `EndedRows` |
| is deleted where that is accepted | is cleared, and the other way round | `RowsAsCells` |
| is moved | is cleared in one row and entered in another | `Rel.isOnlyAPart` |

**Figures.** These are 900 other seeds of the tester's judge, with all kinds of edit on pairs, lines, rings and triangles. Other work landed between the runs.

| code | failures |
|---|---|
| with the study's eleven patches | 91 |
| with ends of columns and accepted deletes | 84, of which 25 were a new flaw in homes |
| with that mended, and a voice for each part | 45 |

Of the 45, 17 are of a card with a `CHECK` that one sitting is there. Most of those hold the delete of the last sitting, as they must, and the judge allows no hold.

**Options.**

- The study marked a correction that had replaced a support's value. That reaches only its author, so a farther card's correction brought a deleted resit back. The end is now noted in the row, as an erasure with a negative column, and the mark only tells a late correction, which is an orphan.
- The echo from home's ghost could have told the end without storing anything. It depends on the very correction that it would hide, and on each relay passing echoes on.
- Hiding the correction at once took it back from home too, so a new attempt number lost it. Lapsed matches see it all the same.
- Making each first value between two cards an insert left it behind when the card's owner gave a new number.
- An accepted delete of any part could clear its columns. An address without a city is still a row, so only a part that is there for its value does.
- An accepted NULL could delete any row that needs the value. It would delete a student for her name, so the row must be a part, with no column that the mapping leaves out.

**Cost.** A home in a mapping that reads a table twice has three more bytes or so. A card stores one erasure for each column whose row has ended. No other table stores or sends more.

**Still open.** A peer that copies a card whole does not know what its columns stand for. See the [known issues](../docs/known-issues.md).

## Half a fan-out, which was not built

A relay that is cut off during a fan-out has delivered some rows, and those excuse the stuck rest. An excuse has no route. Refusing excuses that have passed the absent peer would make a leaf behind a square wait for any cut link of it, since a route is a set and does not say which link it took.
The exact cure is for a sender to mark each slice but the last, and for relays to pass the mark on, with an empty last message if need be. That changes the wire.
