# A very large commit showed in parts

**Found by** its author, for queries at its own peer. A tester who had not written the code found that other campuses showed the first parts if that peer lost its disk.

**Cause.** Each part is a transaction, which its origin shows at once, since the next may need it. That more was to come was in the store, and not in the log.

**Fix.** Queries and exports wait for the last part, and answer 503 after 30 s (`WholeReads`). So the peer cannot be read while `attach` is stopped amid such a commit. A tester found that this kept `salvage` from writing any row, so that reads without waiting (`SalvageTest`). An entry of the log ends with its word on more. `attach` ends any parts at each start, since the peer may have lost their end.
Answering from the rows before the first part would hide edits that were acknowledged meanwhile. Refusing such commits would stop a campus at each large `UPDATE`. Neither was built. [Some cases remain](open-limits-of-attach.md).

**Test.** `MergedEditsTest.partsShowTogetherAtTheirOrigin` and `partsStayHiddenAfterTheirOriginHasLostItsDisk`; `AttachedTransactionsTest.noQueryAtThePeerSeesPartOfAVeryLargeCommit` and `aStartEndsPartsOfWhichTheDatabaseKnowsNothing`.
