# Tidying after a merge deleted the student

**Found by** a tester who had not written the code.

**Seen.** One transaction of `sql` gave a visitor an own student's number, and then deleted the students without exams. The own student went, with her fees.

**Cause.** Rows merge at the commit, and the shell refuses to read what is still to follow. `Fills` looked for a placeholder only in the other, stored row with that number.

**Fix.** It takes all rows with one `UNIQUE` value together, stored or pending. It also refuses to read the children of a row that was entered both here and elsewhere once its `UNIQUE` value has changed, since they may part from it. That costs one `why` for each such update, and only if a later statement reads a table of children.

**Test.** `ShellMergesTest`.
