# After a recovery, an edit of a gathered course went with the old exams

**Found by.** The test run of the record of requests, and the test run of an operator's year.

**Symptom.** South gives a room to a course that north's exams state. North recovers a lost disk, enters a new exam in that course and deletes the old ones. The course never left, but its room is gone.
No fault was needed if the mapping was younger than the exams, if another mapping began to gather them, or after an upgrade.

**Cause.** A run says since when a peer has stated a group, and only a local commit wrote it. It was treated as derived state, which a recovery drops, but nothing derived it. So the new exam began a new run, later than the one that the edit belongs to.

| option | |
|---|---|
| Replay the runs from the log | An update's entry lacks the columns that its row is grouped by, and it does not help a mapping that is younger than its rows. |
| Look a group up among the rows when it has no run | Nothing indexes those columns, so each new student would scan all exams. |
| **Sweep a table's rows whenever its runs were not kept for today's gatherings** | Taken. One digest for each table covers all four cases. |

**Fix.** `RunSweep`. A group gets the value that was said last, and the age of its oldest row. The age of the newest would have lost the edit where a mapping is late and that exam is then deleted.

**Cost.** Local edits wait for the sweep, which reads each gathered table once, 2,000 rows a turn. Queries and the exchange go on.

**Test.** `GatheredRowsTest`.
