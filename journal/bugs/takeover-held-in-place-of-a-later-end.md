# A laptop's exam went back to its first values when its renumbered student left

- **Found by** a tester who had not written the code.
- **How it showed.** The laptop held the new number, and not the later edit.
- **Cause.** A row that was taken over no longer counted as moved by that transaction, so its end did not wait with it.
- **Fix.** It counts again (`Claim.movers`).
- **Test.** `2-a-laptop-keeps-its-exam-when-its-renumbered-student-leaves`
