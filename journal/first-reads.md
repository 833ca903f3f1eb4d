# When a peer that has lost its disk may serve again

`LostDiskTest` found a recovered peer whose first read lacked a transaction that it had shown before the loss. Bisecting led to 39201bf, which
holds a little less during an outage. That was the wrong guess: over 40 seeds the test failed three times with that change and four times without it.
The change had only moved the defect onto a pinned seed.

A list of what was pending at the moment of serving showed the cause. The peer served once its repairs were sealed. But a repair can itself wait for an absent peer,
and so can every transaction that is ordered after it, the peer's own too. The lost disk had shown some of those.

| The peer serves | Seeds that went back | Recovers while far peers are away? |
| --- | --- | --- |
| once its repairs are sealed | 3 of 40 | Yes |
| once they show | 0 of 40 | No: `noReaderNoticesARecoveryWhileOtherCampusesAreAway` fails |
| once no transaction waits for the last repair alone (chosen) | 0 of the 36 that were run | Yes, in that test |

The new timing moved another defect onto a pinned seed: 5064367 of `LostDiskSeedsTest` now has a wrong read, 17 s after a different peer was held for a moment. Its cause has not been found.
About 800 fresh seeds of the simulator passed with the change, and as many without it.

This is not the whole cure. In seed 15 the missing transaction had a stuck part of its own, and the peer now waits there only because another one waits for the repair.
To close that, a peer has to know what its lost disk had shown, so its marks would have to be deposited with its neighbours as its log is. That was not built.
