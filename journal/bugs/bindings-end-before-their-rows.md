# Bindings end before the rows that they have bound (open)

**Found by** the simulator, in about one seed of 250.

**Seen.** While an own edit is incomplete, or a delete shows by an excuse, rows with placeholders show under another key.

**Cause.** The edit ends a binding that a step at this peer has made, and that goes at once. The neighbours' rows that it had bound linger until the edit is back, or until the stuck end comes.

**Tried.** Letting every derived binding linger with them mended three of eleven shrunk cases. It made one fail under every delay, where an edit gives a `UNIQUE` value to another row, and split the step of
`3-rows-merge-when-a-key-is-filled`: a fill must replace the old binding at once. A cure has to keep a binding just for the facts that linger, which a view cannot say today.
An undo of a row that has come round under an invented id shows the same. Not letting that echo linger changed nothing, probably since no marker of the undo reaches the echo's row.

**Tests.** `OpenCasesTest.anOwnEditUnbindsNothingThatLingers` with `anUndoLeavesNoBoundEcho` and `anExcusedDeleteUnbindsNothingThatIsStuck`, all expected to fail.
