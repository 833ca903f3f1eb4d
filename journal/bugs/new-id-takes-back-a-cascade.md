# A new id took a new number back from another campus's exam

- **Found by** a tester who had not written the code.
- **How it showed.** The exam vanished at home, and the others held the id.
- **Cause.** The number was entered again as an insert, which no exam follows.
- **Fix.** It stays an update.
- **Test.** `a-new-id-after-a-new-number-keeps-anothers-exam`
