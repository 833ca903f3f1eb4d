# A child passed to the next holder of a UNIQUE value

- **Found by** the oracle of holds, once it had a test of its own.
- **How it showed.** A row that was entered for one parent showed under another, and nothing was held.
- **Cause.** The first parent was looked for only among the rows that had gone.
- **Fix.** It is looked for among all that have had the value. A moved row also notes the parents that it keeps.
- **Test.** `a-hold-for-its-order-becomes-the-first`, `4-an-exam-with-a-new-course-does-not-pass-*`
