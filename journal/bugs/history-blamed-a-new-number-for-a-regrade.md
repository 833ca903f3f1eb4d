# History blamed a new number for a laptop's regrade

**Found by** a tester who had not written the code.

**How it showed.** A campus corrected a number twice, and its offline laptop regraded the student in between. Under the last key, the grade's change was listed with the first correction.

**Cause.** What changes a listed past was put down to the earliest transaction of which the step had brought something. That was the laptop's answer to the first correction.

**Fix.** If a value that differs was entered by a transaction that has just arrived, that one is named (`Listings`).

**Test.** `KeptHistoryTest.aLateRegradeBetweenTwoNewKeysIsListedUnderItsAuthor`.
