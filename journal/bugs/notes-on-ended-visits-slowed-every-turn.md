# Notes on ended visits slowed every turn

**Found by** a tester who had not written the code.

**How it showed.** A host had filled in a column of its own on 20,000 visitors' exams, and the visits had ended. Each of its inserts then took 0.6 s, for ever.

**Cause.** The driver took the whole status after every turn, and counting the orphans reads every edit that lacks its row.

**Fix.** After a turn it takes `Engine.briefStatus`, which has the orphans as they were last counted. A request for the status or the metrics counts them anew. The study's patch had left out the engines that wrap a renamed or altered schema, and the metric.

**What is left.** Such a request still reads all those edits in one turn.

**Test.** `NotesOnEndedVisitsTest`, which cannot be compiled against 518cc288. The tester's script shows the cure on real peers.
