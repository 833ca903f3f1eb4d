# A corrected id was sent with its mistake

**Found by** reading the code, in search of other history that leaves as [a new mapping's](a-new-mapping-sent-the-whole-past.md) did.

**Seen.** North filled in a wrong passport number, and corrected it. When the student was first sent to south, both numbers went along.

**Cause.** A placeholder's first introduction sends all its bindings, since a late transaction may show that it was sent earlier.

**Fix.** A real value stays that had ended before the first row that named the placeholder, or before the mappings to that neighbour were added (`FormerBindings`).
If a row then names it for an earlier time, the bindings are sent again. So the meaning is as it was.

**Cost.** A small record for each neighbour of a placeholder that had lost a binding when it was first sent there.

**Still open.** The value is sent if the transaction that ended it is not yet stable.

**Test.** `FormerBindingsTest`.
