# An offline exam went to the next owner of a number

**Found by** a tester who had not written the code.

**How it showed.** A laptop entered an exam while its campus renumbered the student and registered another under her number. The newcomer got the exam.

**Cause.** A new child named its parent by key alone.

**Fix.** [A reference that has changed hands](../passed-keys.md) is a broken foreign key.

**Test.** `4-an-offline-exam-from-before-a-number-passes-on-keeps-its-student`, the same with `after`, and `4-a-newcomer-does-not-get-a-deleted-students-offline-exam`.
