# An edit stays with the entries that its author saw, and a moved exam is the same exam

**The problem.** A study of 518cc288 found four stories that ended wrong with nothing listed, and that `LEDGER` left out. A regrade of Ada stayed with Bo, who had been entered under her number, or vanished.
A course that five campuses had entered doubled at a new code. An exam that a host gave to another student was at home under both.

## What a correction logs

Format 18 gives a cell two more fields, which travel with its value wherever the row stays itself. `entries` are the births that its author saw. `heard` is a bound on what a laptop had received.
Both are empty in older logs, which are read as before. So the guesses of `Parting.isFor` and `Parting.forThoseThatStay` had to stay.

| option for keeping a correction with its entries | result |
|---|---|
| Split the life when an entry leaves | Not built. `Referents` and `Succession` rely on a life keeping the births that have left it, and a life cannot tell an entry that has moved from one that is deleted |
| Forward the edit by an event | Not built. Its undo would have to find it again, and it would show a round late |
| **Sort corrections out when a row is read** (`SeenEntries`) | Chosen. It stores nothing, and undos, holds and late input need no rule of their own |

Two first forms were wrong. The entry that had stayed longest was looked for only in the life that stores the edit, though the entries may have moved on together (seed 42010728).
And only marks and patches were sorted out, while an echo in a support kept the value under both numbers.

## More than four entries

With a claim for each entry, a hub of n campuses says n² claims of one course, and works them all out at each step. That was reasoned, and not measured. So four still travel, and the last names the births of the others.
A new code then says that it is for all of them, and the hub applies it. A bound in time in the place of that list was dropped, since an offline entry with an earlier stamp would count as seen.

The limit still decides one case. If the author saw only some of the entries that later turn out not to travel, its peer has no support of theirs to part, and the code is listed as an orphan.
Making one up from the last entry's claim would give it that one's route and values, and was not tried.

Applying a new number to every entry that it names had one bad effect, which a tester found. A copy that had already left gave its birth to the entry that followed it, and the two flipped until the row was withheld.

## Moves

A new key for another peer's row is now a correction of that key, as a parent's number and a move at a host with ids already were. The first form was one condition in `Draft.keepsItsAuthor`. The rest of the work was what that path had never met.

| what failed | cure |
|---|---|
| A move that was typed under a key which its exam had left | `FormerKeys` passes moves on too |
| Home renumbered the student, unaware of a move in a column that is no reference; or its cascade counted as a later choice | `UnseenKeys` compares values, and a cascade keeps the age of its reference |
| With no way home, the source's next key took the move back, and a second route showed the exam under both keys | The move holds while the source leaves that column as it was. `OtherRoutes` serves children too |
| A move back to a sealed key counted as a new key, and the exam vanished | The receiver, which can open the key, decides (`CorrectedKey.asLanded`) |
| A ghost dated its outdated course by a later move of the student | Only the row that has the whole key sends it. Muting the ghost for `Lapses` too sent a NULL key |
| The key of a hidden exam | The move stays a delete and an insert. As a correction it merged two exams at home, and the hidden one's grade won |

The first form was landed after 1,200 generated races had passed, all with a way home and one move each. A tester then found eight regressions in twenty minutes, with a second move, an undo or no way home.

## Figures

Both engines met one judge, which no longer leaves these stories out. No seed fails that passed before.

| histories | fail at 518cc288 | fail now |
|---|---|---|
| `LEDGER`, 400 from 42040000 | 6 | 3 |
| `LEDGER --with SHARED`, 500 from 42010000, which were also used to find faults | 13 | 3 |
| `LEDGER --with SHARED,CROWD`, 100 from 42020000 | 2 | 1 |
| a tester's chains of moves, 1,200, likewise used | 702 | 15, of which 11 have a flat campus |

With `--without SHARED --with MOVES,MANY_MOVES`, 6 of 600 from 42030000 failed before the last cures. The cost in the grading week was not measured.

## The laptop's regrade

A ghost sent corrections only by the ways of its last moment. A study had let it take all earlier ways, which sent a value to a campus whose visit the laptop knew to have ended.
Now a correction takes a way that was open when its laptop last heard, and closed when the correction was made (`Ghosts.recallClosedWays`). Without the second condition it cancelled the tombstone of an earlier regrade's undo.
Only laptops log the bound, so a campus's corrections cost no look into the past. A laptop's cost two more.

## What is left

- A move in a table with no foreign key in its key and no mapping on a cycle is still a delete and an insert. Such a table has no speaker of its own peer.
- With no way home, some chains of three or more moves and an undo end under a former key.
- `status` can name a stopped mapping, with right tables, where 518cc288 did not. Those cases have a table of equivalents in the key, or a link table.
- On a ring whose mappings compute a part of the key, the undo of a third move once took back the second. That could not be repeated: 200 stories of three moves and an undo on such a ring end right, at fe4aa5a3 too.
- On a ring of four with tables of equivalents, a sixth move that goes back to an earlier code is lost. 518cc288 got that right.
- A flat exam that is moved to a student without a name can keep its former student's.
- A regression, probably of 302f61dc3 and not traced: on a chain of sittings, a card with an id and a status, and sittings again, a resit entered at the far end makes `status` name a stopped mapping. fe4aa5a3 did not. [The story](bugs/regressions/a-resit-at-the-far-end-stops-a-mapping.scenario) is seed 1299 of `shapes`, shrunk to four inserts.
