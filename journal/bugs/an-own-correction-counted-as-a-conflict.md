# An own correction counted as a conflict

**Found by** a tester who had not written the code.

**Seen.** A campus entered a 7 and corrected it to 9. Conflicts listed that, and `arrived` failed for the insert for good. Once the exam was deleted, `why` said that the 7 was removed.

**Cause.** An insert's value stays in its cell beside the update, and `RowHistory` called every entered value that does not show lost. A deleted row loses its updates.

**Fix.** A value that its own origin has updated is `removed`, with the update that corrected it. Leaving it out was tried first, but what a person may see of a row's past is judged by those values. A deleted row is explained as it was just before.

**Test.** `ConsoleUndoScopeTest.anOwnCorrectionIsNoConflict` and `theRemovedValueIsTheOneThatComesBack`.
