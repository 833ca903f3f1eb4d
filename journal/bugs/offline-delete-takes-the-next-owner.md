# An offline delete took the next owner of its number

- **Found by** a tester who had not written the code.
- **How it showed.** The other student and his exams were deleted everywhere, if one transaction had entered both.
- **Cause.** A delete went to a successor whose insert it had seen, also if that had only moved to the key later.
- **Fix.** The successor must have been entered there, and after the deleted row.
- **Test.** `4-an-offline-delete-spares-the-next-owner-of-a-number`
