# An undo was refused for its own echo

**Found by** the properties.

**How it showed.** A student came back from a neighbour with an empty address, and her insert could not be undone.

**Cause.** The address ends only once the undo has been at the neighbour, and until then breaks its foreign key.

**Fix.** The undo also cuts the children that come of nothing but the undone row.

**Test.** `4-an-insert-is-undone-with-the-parts-that-came-back-of-it`.
