# An edition gave one student's correction to the next owner of her key

**Found by** a tester who had not written the code.

**How it showed.** While a mapping was paused with `--keep-rows`, the home deleted Ada and gave Bob her id. When it was put back, Bob had the grade that the host had given Ada. A new formula for the key did the same to two students of one sheet.

**Cause.** At an edition, whatever came under a key went on as the row that had been there, since a mapping may give it by another anchor. And a text that takes over another's time gave rows a past under keys that they never had.

**Fix.** A row with another birth from the same table is another row (`Lives.isSucceeded`). A text takes over the past only of the rows whose keys stay (`Overlap.requireSameKeys`).

**Test.** `KeptRowsTest.theCorrectionOfOneDoesNotPassToTheNextOwnerOfItsKey`, `NewKeyFormulaTest`.
