# A hold outlasted its cause while its origin was away

**Found by** a tester who had not written the code. `TwinsTest` found the last two causes.

**How it showed.** All of a transaction had arrived, but it stayed held, naming connected peers, until its origin was back. It took a reader that was offline for two seconds, or a restart just after a catch-up. With busy peers a hold could also last a minute too long, which format 11 did not have.

**Cause.** With the origin away, the addressee of a stuck message spreads its answer. That was only in the heap, and was told once, to those who were connected. A start also forgot that a message still in work had been stuck. And a transaction that waited behind another went on naming the peer that the other had first waited for.

**Fix.** Such answers are stored until their wave is closed, are said again on each new connection, and count in any order, since the page itself is no longer rewritten. A sender spreads the answer if the addressee cannot know that it was late. Answers are passed on at once, however busy the peers are.

**Cost.** A new kind of stored record, which an older folder simply lacks: one for each late message at its addressee, and one at each follower if it is spread.

**Tests.** `TwinsTest`, `RefinementsTest`, `1-a-reader-that-was-away-needs-no-origin` and `1-a-restart-after-a-catch-up-needs-no-origin`.
