# Identity travels

**The problem.** A reference travelled as a name, and each receiver resolved it by that name's present owner. A new number had six stored forms, and each fix mended one combination of two.
An exam that a cascade had missed was held, or went to the wrong student.

**The rule.** A row is who it is, whatever it is called. Its identity is its birth, which every copy has already. Keys still decide which rows merge.

## The design

### 1. A reference carries its parent's birth

- An own insert or update notes in each reference the birth of the parent that its author saw (`Cell.parents`). A gathered parent is nothing but its key, and is not noted.
- A mapping passes the note on wherever it copies the reference, or spells it by the parent's name or id. A computed reference loses it.
- **Each peer resolves it by itself** (`Referents`). If the noted parent has another name here, and the row that the reference leads to is not of that birth, the child's speaker gives the child a patch with the present name.
  That is done for own rows and copies alike, where the foreign key cascades or the reference is a placeholder.
- The patch is no edit. The reference keeps its author, its age and its verb, so it is an echo on the way back and competes with a move as it did before.
- A child whose key changes by that stays stored where its author's edits reach it, and shows under the new key (`CorrectedKey`). Rows that come to one key in one transaction follow one by one, so Ada's late exam never merges with Bob's.
- A child of a deleted parent stays under that parent's last name, and is held there as before.
- Of parents that were one by their key, the child follows the last to leave.
- Only a parent that has had another name is listed in the index that children read. So a new title wakes no exam.

### 2. A new number for another peer's row is a correction

- It is one update of the key column. The row keeps its birth and its author, and shows under the new key. It is not hidden, and no own row is entered.
- It goes home like any correction, with or without `accept_deletes`. A home with ids updates its `UNIQUE` column. A home that goes by numbers shows its row under the new one. Children follow by 1.
- It is refused, naming the peer, if it would reach one that cannot follow: its row is gathered, or its children refer by number without a cascade.

### 3. Edits follow the last of several rows

A row has the edits of the ghost that any of its supports has left last, and not only of the one that it came from first.

### 4. What goes

The pins of `Drafts`, the cascades that `Following` logs for noted children, and the take-over of parents. `PassedKeys` remains for the references that cannot follow: those without a cascade or a note, as in the logs of earlier releases.
