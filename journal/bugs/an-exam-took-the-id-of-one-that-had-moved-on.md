# An exam took the id of one that had moved on

**Found by** `one-database`.

**How it showed.** Two students' exams became one at a campus with ids, when a number passed on.

**Cause.** A code took the id of a ghost with its name, although that ghost's heir had the id.

**Fix.** Such ghosts are passed over.

**Test.** The history `an-exam-takes-no-id-from-a-namesake-that-has-moved-on`.
