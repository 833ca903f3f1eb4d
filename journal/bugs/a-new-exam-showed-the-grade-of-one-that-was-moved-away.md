# A new exam showed the grade of one that was moved away

**Found by** a tester who had not written the code.

**How it showed.** It was entered without a grade, under the key from which the host had moved the other.

**Cause.** The moved row stays stored under its old key, where its values counted as a patch of the next row.

**Fix.** `Lives.live` leaves out the statements of a row that shows under another key.

**Test.** `lab/histories/a-new-exam-has-nothing-of-one-that-was-moved-away.history`
