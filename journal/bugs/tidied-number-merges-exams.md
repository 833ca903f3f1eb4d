# A visitor who got a tidied one's number lost his exam at home

- **Found by** a tester who had not written the code.
- **How it showed.** Home kept both students, and his exam became one with hers.
- **Cause.** Home never drops the first, and the exam followed the number.
- **Fix.** The edit is refused. See [the account](../taking-a-row-over.md).
- **Test.** `4-a-campus-with-ids-gives-no-visitor-the-number-*`
