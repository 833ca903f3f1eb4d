# A clerk's UPDATE erased grades by a hidden cell

**Found by** a tester who had not written the code.

**How it showed.** With some bonuses hidden from her, `SET grade = grade + bonus` set those grades to NULL, and succeeded.

**Cause.** The shell computes edits with a query, in which a hidden cell reads as NULL.

**Fix.** Such queries are sent `for_edit`, and the peer then lets no hidden cell pass for a NULL (`HiddenCells`). Treating it as a placeholder would not do: `CASE WHEN bonus = 1` would go on to its `ELSE`, and `WHERE grade IS NOT NULL` would choose rows that she cannot read.

**Test.** `ClerksCommandsTest`.
