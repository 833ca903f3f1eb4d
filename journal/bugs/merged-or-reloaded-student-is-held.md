# A merged or reloaded student was held at another campus

- **Found by** a tester who had not written the code.
- **How it showed.** It held the transaction as `foreign_key` for good.
- **Cause.** Every row that took a deleted one's key counted as a newcomer, and was compared with the host's correction.
- **Fix.** A duplicate that takes the number does not, and any value that the deleted row had counts as equal.
- **Test.** `4-a-host-merges-a-duplicate-in-a-triangle`, `4-a-reloaded-student-is-the-same-*`
