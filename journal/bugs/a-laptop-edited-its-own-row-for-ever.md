# A laptop edited its own row for ever

**Found by** a tester who had not written the code. The campus made a laptop's exam final, and the connected laptop regraded it.

**Cause.** The filter keeps that news from the laptop, and its own row stays on it. So it never heard, and its leave never ended.

**Fix.** For such a row the leave ends when the laptop is next connected (`Absences`). See [Verdicts on laptops](../verdicts-on-laptops.md).

**Test.** `RowsThatHaveLeftTest.notIfItHasEnteredThatRow` and `unlessItHasBeenOutOfTouchSince`.
