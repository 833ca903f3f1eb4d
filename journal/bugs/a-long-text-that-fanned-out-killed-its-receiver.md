# A long text that fanned out killed its receiver

**Found by** the test run of large loads. A course's syllabus of 100 kB is repeated in each of 10,000 exams at another campus. Its edit was acknowledged, and that campus ran out of memory at every restart.

**Invariant.** What is acknowledged never kills a receiver.

**Cause.** The transaction was admitted as one job, written as one batch, and stored and streamed as one record. The sender made 256 copies in a turn, and kept all that were not acknowledged in its heap.

**Fix.** A job gives up on too much weight, and the step is then [made in pieces](../steps-of-any-size.md), stored in parts, and read part by part. A slice of a fan-out counts its texts, and an outbox leaves on disk what passes 2 MB.
The same text joined with many new rows is left to a fan-out too, once a piece of work has made 16 MB of it. Messages end after 1 MB, and a decision keeps few of the rows that it reads.
No limit on a fan-out to a neighbour was needed, so nothing is held for its size.

**Cost.** Edits at the receiver wait for such a step. While the SQLite copy cannot write one, as on a full disk, queries are refused.

**Test.** `LargeStepsTest.aLongTextFansOutAFewRowsAtATimeAndShowsInOneStep`, `newExamsThatEachRepeatALongTextLeaveAFewAtATime` there, and `LargeEventsTest` for streams and queries.
