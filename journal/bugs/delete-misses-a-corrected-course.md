# Open: a delete is dropped if its exam's course is corrected meanwhile

- **Found by** a tester who had not written the code.
- **How it showed.** The exam was back everywhere.
- **Cause.** Only a parent's own key counted as a mere rename.
- **Fix.** None yet. Counting any key column that is no reference was taken back, since it [lost a regrade](an-offline-new-number-erased-a-corrected-exam.md).
- **Test.** `4-an-offline-delete-follows-a-corrected-course` is expected to fail.
