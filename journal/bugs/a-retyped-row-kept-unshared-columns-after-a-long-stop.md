# A retyped row kept unshared columns after a long stop

**Found by** a reader who had not written the code. While `attach` was stopped for long, one transaction elsewhere deleted a guest and entered another with the same values. The new one had the first's unshared columns, and got her waiting edits.

**Cause.** Without the stream, `attach` asks the history which keys have been empty. This one never was, and the history lists no change where no value differs.

**Fix.** The history compares births if it is asked for `replacements`, and `LaterRows` takes such a key for one that has been empty. A swap of keys is left to `PastMoves`, since its rows may have come back.

**Test.** `AttachedAfterLongStopTest.aRowThatOneTransactionRetypesGetsNothingOfTheFirst`.
