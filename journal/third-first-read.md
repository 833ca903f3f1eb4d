# A recovered peer's first read

## The problem
`LostDiskTest` and `LostDiskStormTest` had only run on the second core. All four of their cases failed on the third: a recovered peer lacked rows that it had shown, for 40 ms or for as long as another peer was away.

| cause | cure |
|---|---|
| A wave had shown although a part was stuck, because its edit had come by another route. Resent timelines do not say which edit caused an event, so the new life judged it incomplete | neighbours keep the list of such waves |
| A campus writes its laptop's page, and nobody else had its last seal | all its neighbours are told that seal |
| A resent message asks only for the seal of its latest stamp. If that was unsealed, no older seal was told either | all seals go ahead of the rows |
| A wave that shows was listed as held when a late part of it waited | it is not listed |
| A wave had gained a part meanwhile, which needs a hidden wave; or its origin's repair was under way | not cured: see below |

## Options for the first
| option | why not |
|---|---|
| Store the edit's number with each saying | It costs ordinary work, and mends one input of a decision that also depends on notices, guards and the order of arrival |
| Stay at 503 until nothing old is hidden | One absent campus would keep a recovered one down |
| Write the list into the own log | Replication is free, but an outage would then cause syncs at two keepers for each step, and `on_one_disk` would count what nobody entered |
| **An unsynced note to the neighbours** | chosen. Ordinary work has no stuck waves, and so no notes |

With the first two cures, both cases of `LostDiskTest` passed, and the storm's seed 12000178 went from 590 findings to 13.

## Late parts
Timelines cannot tell the part of a wave that had shown from one that has come since. In each case that was traced the wait was under 400 ms, because a recovery ends just as the outage that held it up does.
So the peer takes part at once, and lets clients in when nothing from before its repair waits, or after a time.

**That 2 s would do was a wrong guess.** On real processes, with three recoveries and a mute link at once, a first read went back in 566 rows. `OverlappingLossesTest` plays such faults in virtual time:

| build | seeds in which a row goes back |
|---|---|
| 2 s for all | 14 of 200 (100 to 299) |
| a wave that had shown does not wait for its origin's repair, and the peer waits 20 s for any that may have shown | 4 of 300 (0 to 299) |

In three of those four, a neighbour had lost its disk too, so the long wait now covers all older waves then. The fourth was at a healthy peer: two repairs had rewritten one event in turn, and the second showed first.
A retraction now needs the wave that had brought what it takes back.

Waiting without end would close the window, and keep a campus down for as long as another is away.

## A request that is sent again
A restored peer with no neighbour cannot tell a lost request's id from a new one. Refusing all ids would stop every careful client on an offline laptop. Voiding the second commit later would orphan the edits that were made on top of it.
The contract lets credentials outlast data, so hashes of the latest ids are appended to a file there, unsynced. A hit that the store does not know is a 503.
