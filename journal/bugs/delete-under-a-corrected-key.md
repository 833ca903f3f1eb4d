# A deleted exam's move passed to another exam

- **Found by** `one-database`.
- **How it showed.** That exam went to the wrong student.
- **Cause.** The delete of an own row under a corrected key ended its copies like the end of a visit, so their edits lived on.
- **Fix.** It leaves a dead ghost there.
- **Test.** `a-deleted-exam-leaves-its-move-to-no-other`
