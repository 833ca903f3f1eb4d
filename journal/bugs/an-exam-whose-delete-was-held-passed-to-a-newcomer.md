# An exam whose delete was held passed to a newcomer

**Found by** a tester who had not written the code.

**How it showed.** A registration under her number lifted the hold of the student's delete.

**Cause.** Any row under the key satisfied its foreign key.

**Fix.** [A reference that has changed hands](../passed-keys.md) is a broken foreign key.

**Test.** `2-an-exam-whose-delete-is-held-stays-with-its-student`.
