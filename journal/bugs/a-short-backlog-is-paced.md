# After an outage of 20 s at the peak, edits stayed late for as long again

**Found by** a tester who had not written the code.

**How it showed.** With a third of 300 peers frozen for 20 s, little showed after their return. The driver called the run valid.

**Cause.** A neighbour that had been silent for over 6 s got its backlog at a [pace](../third-backlogs.md) that shrinks when answers are slow, as all are under load. Until the last of it had gone, all that was added was stuck too, and cost notices.

**Fix.** A backlog of up to 8,000 changes, which one origin may have under way anyway, goes at once to the same process. The driver now judges the time after a fault. [The measurements](../short-outages.md) say what is left.

**Test.** `ShortOutageTest`, `AbsencesTest`
