# A removal counted as arrived, although it removed only one copy

**Found by** a tester who had not written the code, in a record of clients' requests under faults.

**How it showed.** With one peer or link of a triangle away:

- a grade that went from 5 to 8 to NULL showed as 5;
- a student whose number changed a second time showed under both;
- the peer beyond showed half of an undo;
- a transaction showed without its delete, if the relay had tidied that row away.

**Cause.** A new value beats the older ones on every route, so one live route is enough for it. A NULL, an undo and some deletes take away only their own route's word. Yet whatever an edit had brought to a table excused all of it that was stuck.

**Fix.** A removal is tried against its row. If a copy of what it removes is left, the edit has not reached that table, and its transaction waits. [Removals](../removals.md) has the rules that were tried.

**Cost.** Such a NULL or undo now waits for the absent peer, and is listed.

**Tests.** `TwinsTest`, `2-a-cleared-grade-does-not-turn-into-an-older-one`, `2-an-undo-shows-whole-beyond-a-triangle` and `2-a-delete-that-ends-nothing-here-has-not-arrived`.
