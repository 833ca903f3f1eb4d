# A second move renumbered an exam's first student

**Found by** the tracers of `one-database`.

**How it showed.** Home moved an exam, and the host moved it on to a student who was entered later. The first student vanished at home.

**Cause.** The exam's ghost read the tables of its last moment, which lacked the new student. So its naming head counted as uncovered, and corrected the first student's number.

**Fix.** A covered head never returns, and says nothing for a ghost.

**Test.** `lab/histories/a-move-of-a-moved-exam-takes-no-student-away.history`
