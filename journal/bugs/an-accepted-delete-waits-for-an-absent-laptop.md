# Open: an accepted delete waits for an absent laptop

**Found by** a tester who had not written the code.

**How it showed.** A neighbour moved a laptop's exam, and the laptop's campus showed it twice. A new student under a deleted one's number likewise had her exam.

**Cause.** Only the row's origin turns an accepted delete into an end, and nobody waits for a laptop with one neighbour. Its campus would have to apply the laptop's trust for it.

**Fix.** None yet.

**Test.** `2-an-accepted-delete-shows-at-a-relay-while-its-laptop-is-away` is a known gap.
