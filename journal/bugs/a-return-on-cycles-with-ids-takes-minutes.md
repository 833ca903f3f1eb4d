# Open: a return from an outage takes minutes on cycles with ids

**Found by** a tester who had not written the code.

**How it showed.** Seven campuses needed over a minute for 500 edits of 20 exams. Three with 240 stories of new keys came to rest after 103 s under format 12, and after 25 s under format 11, which ended with more holds and a stopped chase. Each is one run on a busy machine.

**Cause.** It is processor time, and no wait. In virtual time the first case sends 18,558 changes, against 10,267 without an outage, and the second ends after 1.3 s. Each late edit of a parent runs all its children's speakers again, through all that has happened since. Those of deleted exams took half of the time in the first case, and 85% of all runs towards other peers said nothing new in the second.

**Fix.** In part. Since [a name is read like a key](a-repeated-name-sends-a-course-round-its-ring.md), the first case sends less than twice what it does without an outage. Letting an exam repeat its course's code from one fixed support, and not from the latest exam, saved 9% of the changes, and was not kept.

In the second case, a speaker with several spellings of its key was run again for each, and history listed a row's past again for each match that ended. Both are now done once in a slice.

The first case still takes 400,000 steps, of which three quarters are in runs that say nothing new. Storing a backlog's messages first, so that one run serves many, did not bring it under 40 s of processor time, and was not kept.
Ending a run where the timelines meet again is unsound, since a ghost reads the past.

**Test.** `OpenWaitsTest` has the first case. `FlatCaseTest` is expected to fail.

## Whether format 14 made it worse

One return in four on real peers had taken twice the processor time. That script is gone, so a load like it was counted in virtual time.
A triangle, of which one campus invents ids, has 60 students with two courses each. One campus is away during 240 tries at a new number, a moved exam or a regrade.
Twelve seeds were played with edits of own rows only, and twelve with half of the edits on another campus's.

| for one return | 5f680421 | 57ca0f9c | 4a0cef3c |
|---|---|---|---|
| thousands of steps of speakers | 36 to 147 | 34 to 97 | 17 to 44 |
| GiB allocated | 3.0 to 23.6 | 3.7 to 17.2 | 1.3 to 6.8 |
| changes sent | 1,404 to 4,389 | 1,776 to 7,358 | 1,767 to 7,354 |

In each of the 24, 4a0cef3c took fewer steps and allocated less than both. Returns of one build differ by more than twice, which may be what was seen.
With 20 students who share four courses, the first seed did not end within 400 s on any of the three.
