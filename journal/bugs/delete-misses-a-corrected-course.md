# A delete was dropped if its exam's course was corrected meanwhile

- **Found by** a tester who had not written the code.
- **How it showed.** The exam was back everywhere.
- **Cause.** Only a parent's own key counted as a mere rename.
- **Fix.** Any key column that is no reference counts as one. That had [lost a regrade](an-offline-new-number-erased-a-corrected-exam.md) while a new number was a delete too. A host's move of an exam still is, so its delete does not follow (`MovedDeletes.isARivalMove`), and both exams stay.
- **Open.** If the course is a foreign key, the moved exam is still news, and the delete is dropped. The receiver would have to tell a chosen reference from a cascade, and a delete from half of a move.
- **Test.** `4-an-offline-delete-follows-a-corrected-course`, `1-an-offline-move-spares-a-corrected-and-regraded-exam`
