# A large commit set the clock ahead

**Found by** a tester who had not written the code.

**Seen.** After one transaction of 100,000 rows, the peer's next grade was dated 20 s ahead, and beat one that another campus entered three seconds later.

**Cause.** A large commit's stamp is in all its events, so it is drawn at the start. It was drawn generously ahead, so that small commits could pass, and the clock was moved there however soon the work had ended.

**Fix.** No commit ends before the time of its stamp. The first try has no lead, so a peer that does nothing else waits for nothing. A try is dropped if an own commit gets a later stamp, or if a later one is heard while rows are still being read. The next has a lead of a millisecond for ten rows, and each further one three times as much.

Keeping the old lead and waiting for it would have held 100,000 rows for 25 s at an idle peer. Stamping at the end would mean rewriting every event.

**Cost.** At a peer that takes other edits meanwhile, a large commit is answered up to three times its own work later, and dropped tries are wasted. Small commits pass it as before.

**Test.** `LargeCommitClockTest`.
