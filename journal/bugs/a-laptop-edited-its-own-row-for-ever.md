# A laptop edited its own row for ever

**Found by** a tester who had not written the code. The campus made a laptop's exam final, and the connected laptop regraded it.

**Cause.** The filter keeps that news from the laptop, and its own row stays on it. So it never heard, and its leave never ended.

**Fix.** The campus tells it that the row has left (`UnmetRights`). See [Verdicts on laptops](../verdicts-on-laptops.md).

**Test.** `RowsThatHaveLeftTest.notIfItHasEnteredThatRow` and `unlessItHasBeenOutOfTouchSince`.
