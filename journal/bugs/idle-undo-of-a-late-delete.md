# The undo of an accepted delete was taken after a new number

- **Found by** a tester who had not written the code.
- **How it showed.** It got a 200, and did nothing.
- **Cause.** The check looked only for a live row under the old key.
- **Fix.** It also looks at one that has moved on.
- **Test.** `4-an-accepted-delete-that-followed-a-new-number-is-not-undone`
