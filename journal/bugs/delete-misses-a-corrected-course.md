# A delete was dropped if its exam's course was corrected meanwhile

- **Found by** a tester who had not written the code.
- **How it showed.** The exam was back everywhere.
- **Cause.** Only a parent's own key counted as a mere rename.
- **Fix.** Any key column that is no reference does.
- **Test.** `4-an-offline-delete-follows-a-corrected-course`
