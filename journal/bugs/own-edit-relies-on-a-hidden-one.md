# An own edit relied on a transaction that was hidden

**Found by** the simulator.

**Seen.** A peer entered an exam while the delete of its course was there and still hidden. Its own mapping gave the exam no result, although the course still showed. With placeholders, rows showed under another key.

**Cause.** Work may leave something out on account of an unstable transaction, and then shows only with that. An own edit relies in the same way, but shows at once.

**Fix.** An edit that has relied on another origin's transaction which is on its way is taken back, and run again once that shows or waits for a peer (`Engine.commitSubmissions`). After four seconds it goes ahead.
Of 1,500 seeds with no wrong read excused, 15 had one before, and 9 afterwards; other fixes landed between the two runs.

**Cost.** An edit of a contested row can take a seal longer, up to four seconds, and later edits at that peer keep their place behind it. Each wait runs the edit once more.

**Left.** The wrong read stays if the other transaction waits for a peer or is a repair. Deriving locally what is dead at birth only by a hidden end mended `HiddenDeleteTest` in a trial, but not for a second mapping within the peer. It is not in the product.

**Test.** `HiddenDeleteTest`, whose last case is expected to fail.

**What the fix broke.** The test run of records found that a laptop which left while a relayed transaction was unsealed waited four seconds for every related edit, until it was back. An edit now waits only while some neighbour is connected (`HiddenDeleteTest.norWithNoConnection`).
