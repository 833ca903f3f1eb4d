# A backlog's waves fell overdue in one long turn

**Found by** `BacklogTest`, whose slowest live edit took 2,008 ms against a limit of 2,000. Before that it had taken 1,385 to 1,987 ms under six seeds.

**Cause.** Six seconds after a campus returned, all its waves that were not yet sealed became overdue together, and each cost a read to see whether it was stuck. Storing late answers had also added two reads for each message.

**Fix.** A wave remembers that it has notices, and the keys of recent answers are kept in the heap.

**Test.** The same one.
