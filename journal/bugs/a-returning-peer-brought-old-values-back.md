# A returning peer brought old values back

**Found by** a tester who had not written the code, in a record of clients' requests under faults.

**How it showed.** While the third peer of a triangle caught up, readers saw a cleared grade again, or a deleted student, a student's old number, or a correction at the very peer that had undone it.

**Cause.** A late part of a transaction that shows was admitted at once. The removal that had overtaken it by the live route does not beat it, and its own copy of that removal was further back in the backlog.

**Fix.** A late part that would change a row in which a removal shows waits for the rest of that removal ([removals](../removals.md)).

**Test.** `TwinsTest`, in which backlogs come one message at a time.
