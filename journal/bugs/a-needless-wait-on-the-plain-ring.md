# A needless wait on the plain ring (open)

**Found by.** `VirtualFaultsTest`, in the fourth of its eight seeds.

**Symptom.** Two connected campuses are unharmed, while the next is muted and the one after it dead. A sheet from the first shows at the second after 18 s, where 10 are promised. It is held meanwhile, and no read is wrong.

**Cause.** Not traced. The seed passed until greetings came to say whether a keeper has been refilled, which sends a few more of them. The hold names parts that are stuck further round the ring, as in the needless waits of tangled rings.
So it is probably that fault, met under other timing. That is a guess.

**Fix.** None has been tried. The greeting stays, since it makes a loss known.

**Test.** The same seeds, load and limit are played. That one complaint is expected, and any other still fails.
