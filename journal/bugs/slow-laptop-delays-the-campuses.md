# A laptop on a slow line delayed the campuses

**Found by** the test run of field laptops.

**Seen.** North's grades took up to 36 s to show at south, over a fast link, while they also went to a laptop on a line of 1.3 Mbit/s.

**Cause.** A seal waits for every addressee, and a neighbour that keeps reading was waited for however long its queue was, also a laptop that nobody waits for when it is offline.

**Fix.** A laptop with one neighbour has two seconds to acknowledge a message. After that its queue is claimed in private, as if it were offline, and it catches up at its own speed.

**Cost.** What such a laptop gives back for a transaction then shows as a step of its own. It hears of seals only once its queue is empty.

**Test.** `SlowLaptopTest`.
