# An own transaction was acknowledged and showed in half

**Found by** the test run of plain use.

**How it showed.** An edit broke a `CHECK` in a table that a mapping within the peer derives. It got a 200, and only its direct part showed.

**Cause.** A commit was refused only if its direct part was held.

**Fix.** It is also refused if its derived part is held for a table that no neighbour writes, or for a type or `CHECK` in a row that has nothing from a neighbour.
Refusing every held derived part was tried, and refused lawful renames: a neighbour's echo is withdrawn only a moment later.

**Cost.** In a table that neighbours write too, other faults still hold the derived part alone, and list it.

**Test.** `3-an-own-edit-is-refused-for-what-it-derives`.
