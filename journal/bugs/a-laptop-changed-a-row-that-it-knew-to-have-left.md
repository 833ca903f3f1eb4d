# A laptop changed a row that had long left its rights

**Found by** a tester who had not written the code. With a right to read all grades and one to write the open ones, it showed a final exam with the default `open`, and regraded it. With altered files it could change any row that it had once been sent.

**Cause.** The campus accepted any state that the row had had since the laptop was made.

**Fix.** It accepts only the states since the two were last level (`Contact`), and tells the laptop what a default hides. See [Verdicts on laptops](../verdicts-on-laptops.md).

**Test.** `RowsThatHaveLeftTest.norWithAlteredFiles` and `notIfItGetsThatRowByAnotherRightAndShowsADefaultInTheConditionsColumn`.
