# A correction landed on the other of two rows

**Found by** a tester who played other shapes than student, course and exam.

**How it showed.** A host corrected the name of a thesis's second examiner, and home renamed the first. Likewise a resit's grade landed on the first sitting.

**Cause.** A support had one home for each table.

**Fix.** It has one for each body atom, with the columns that came by it (`Home.columns`).

**What failed.** The study's draft kept the columns in 64 bits, and a table may have 1,000. It also counted a reference by id as made from nothing, which dropped one home of a link and gave a course the other's title. Counting all that a formula reads cured that, and dropped a supervisor's home, which stopped a mapping in 25 of 900 random histories. Only ids and references count their choosers now.

**Tests.** `4-a-correction-of-the-second-examiner-leaves-the-first`, `4-a-correction-of-a-resit-passes-a-relay-that-keeps-sittings`, `4-a-deleted-sitting-gives-its-correction-to-no-other`, `4-a-prerequisite-gives-no-course-the-others-title`, `4-a-correction-of-a-supervisors-name-goes-to-her`.
