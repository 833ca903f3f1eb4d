# A moved exam was another exam

**Found by** a study, and several testers.

**How it showed.** Home had a moved exam under both students. If it accepted the delete, it lost the exam's id and room. Its own delete or regrade missed the moved exam.

**Cause.** A host's move was a delete and an insert.

**Fix.** It is a correction of the key. See [the design](../what-an-author-saw.md).

**Test.** `4-a-moved-exam-shows-under-one-student`, `4-a-moved-exam-keeps-its-id-and-its-room-at-home`, `4-an-offline-delete-takes-a-moved-exam`, `4-a-move-outlasts-its-homes-unaware-regrade-and-new-number`
