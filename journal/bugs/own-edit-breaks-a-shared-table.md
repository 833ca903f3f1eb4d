# An own edit was acknowledged, and what the peer's own mapping made of it was held

**Found by** a test run of plain use. It is what was left of an own transaction that showed in half.

**How it showed.** A mapping within the peer copies seats into a table with a `UNIQUE` seat, which a neighbour writes too. A second exam on the same seat got a 200, and its seat was held.

**Cause.** Where neighbours write too, a clash may be with an echo that has yet to follow the edit, so none was refused.

**Fix.** A clash between two rows that have nothing from a neighbour cannot be that, and is refused.

**Left.** In such a table a missing value or parent is still only held, since a neighbour may answer with it.

**Test.** `3-an-own-edit-that-breaks-a-shared-table-is-refused`.
