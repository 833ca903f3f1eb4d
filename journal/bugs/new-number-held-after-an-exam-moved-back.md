# A new number was held for good after an exam had been moved back

- **Found by** a tester who had not written the code.
- **How it showed.** Home moved an exam, a host moved it back, and home renumbered the student. The host held that.
- **Cause.** The host's row had kept home's birth, so under its first key it was one with home's deleted row.
- **Fix.** See [the account](../taking-a-row-over.md).
- **Test.** `4-a-new-number-follows-an-exam-that-a-host-has-moved-back`
