# A late correction of a faculty was dropped

**Found by** a tester who had not written the code.

**How it showed.** Her last exam had been deleted while its author was offline.

**Cause.** A ghost was joined with its parents as they were when it left.

**Fix.** A parent that left with it gives its later corrections too (`Ghosts.withLateCorrections`).

**Test.** `scenarios/4-a-late-faculty-gets-home-after-the-last-exam-has-gone.scenario`
