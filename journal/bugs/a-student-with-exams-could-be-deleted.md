# A student with exams could be deleted

**Found by** the test run of operations. d496f29 shows it too, and 8910e27 does not.

**How it showed.** At a campus with a laptop and invented course ids, the delete of a student who has an exam was often a 200. The sheet that had brought her exam was then held, and all its grades left.

**Invariant.** An edit that breaks a foreign key is refused.

**Cause.** A child is excused if a mapping within the peer derives it from the parent alone. That asked whether all of the child's derivations do. An exam that is spelt under another placeholder than it shows with has none in its record, and all of none do.

**Fix.** `Tables.followsFrom` needs at least one.

**Cost.** A child of another spelling that does follow from its parent now keeps that from being deleted, until it is deleted too. No such case has been played.

**Test.** `3-a-student-with-an-exam-under-another-spelling-is-not-deleted`.
