# A correction of an exam's course beat a later move

- **Found by** `one-database`.
- **How it showed.** Two exams became one on a ring.
- **Cause.** A relay that has the course in its key does not say when it changed.
- **Fix.** A corrected name is replaced once the source has followed it and gone on.
- **Test.** `a-move-outlasts-an-earlier-correction-of-its-course`
