# Open: a return from an outage takes minutes on cycles with ids

**Found by** a tester who had not written the code.

**How it showed.** Seven campuses needed over a minute for 500 edits of 20 exams. Three with 240 stories of new keys came to rest after 103 s under format 12, and after 25 s under format 11, which ended with more holds and a stopped chase. Each is one run on a busy machine.

**Cause.** It is processor time, and no wait. In virtual time the first case sends 18,558 changes, against 10,267 without an outage, and the second ends after 1.3 s. Each late edit of a parent runs all its children's speakers again, through all that has happened since. Those of deleted exams took half of the time in the first case, and 85% of all runs towards other peers said nothing new in the second.

**Fix.** In part. Since [a name is read like a key](a-repeated-name-sends-a-course-round-its-ring.md), the first case sends less than twice what it does without an outage. Letting an exam repeat its course's code from one fixed support, and not from the latest exam, saved 9% of the changes, and was not kept.

In the second case, a speaker with several spellings of its key was run again for each, and history listed a row's past again for each match that ended. Both are now done once in a slice.

The first case still takes 400,000 steps, of which three quarters are in runs that say nothing new. Storing a backlog's messages first, so that one run serves many, did not bring it under 40 s of processor time, and was not kept.
Ending a run where the timelines meet again is unsound, since a ghost reads the past.

**Test.** `OpenWaitsTest` has the first case. `FlatCaseTest` is expected to fail.
