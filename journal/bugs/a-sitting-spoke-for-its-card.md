# A sitting spoke for its card

**Found by** a tester's fuzzer for students whose two sittings are columns of a card at one campus, and rows at another. Without the edits whose result the rules leave open, 42 of its 1,000 histories went wrong or named a stopped mapping. Four of the stories were right at 518cc288.

**How it showed.** A card gave a student a new number, and she vanished there, or her home kept the old one. A first sitting took a number back. A regrade was lost when home gave its sitting to another student, when the card renumbered her, or when home undid her delete. On a triangle one insert named a stopped mapping.

**Cause.** A card has one support for the student, its *whole*, and one for each sitting, its *parts*. The invariant is that **a part says only its own columns, and nothing of who the row is.** It was kept where a row chooses its speaker, and nowhere else.

| where a part passed for the whole | cure |
|---|---|
| Under a corrected key it took the whole's birth, spoke for the student, and then counted as a second student under her number | It keeps its birth (`RowParts.birthOf`) |
| It came first if its way was shorter, and so gave the row its key and its homes | Parts come last (`RowParts.putLast`) |
| It repeated her number, later than a correction of that | Its name is not heard beside the whole's |
| Copied with the whole card, it said that the other columns were empty, and was no part at the next peer | It leaves them out (`RowParts.lacks`) |
| Its regrade was sorted out as one of another student's entry | `SeenEntries` leaves a part's values alone |
| Deleted with its student, it cleared its column for good | The whole's delete says all (`RowsAsCells.goesWithItsWhole`) |
| Beside an own card with an id it counted as another campus's student, so the card's delete only withdrew the id | The delete takes it (`RowColumns.hasOnlyParts`) |
| It took a new code of its card's department home as a move of its own. There it no longer followed its exam, and every campus lost it | A part that names its whole follows that by itself (`RowParts.followsItsWhole`) |

A new attempt number for a sitting whose home has a table for each is a delete and an insert. Only that home's neighbour knew so, and a campus beyond it sent a correction that could not land. It now asks the home's mappings (`RowColumns.isAConstantOf`).

Two things passed for a part and were none: a first value that had come round to the card on which it was typed, and a correction that came with the whole card.

Two further faults made rows flip until they were withheld. Two peers that both lacked a value each took the other's NULL for its source, and then left that out as an echo. And a move went home by the route of its new parent's name, if that parent was an own row, so its author took it for news.

**A wrong first form.** Any NULL of an insert first gave way to the peer's own. That hid the age of an accepted NULL, and the next value in its cell never got home. The fuzzer's seed 184 showed it. And a whole that had only got a new code first counted as deleted, so its deleted part stayed.

**A wrong guess.** The lost resit seemed to come from an exam that arrives before its course's new code, and follows that back for a round. Letting it wait only turned the loss into a hold.

**One story was no regression.** A card renumbers a student and clears her grade, and an empty sitting stays. It does so at 518cc288 too without the new number, as the rules say of a sitting that can be without its grade. That release only deleted it because the number was a takeover. A new number changes nothing else, so the scenario now expects the empty sitting.

**Tests.** `scenarios/cards`, `a-resit-outlasts-new-codes-of-its-course-and-department-beside-a-card`, and `a-moved-exam-comes-to-rest-after-a-new-course-code`.
