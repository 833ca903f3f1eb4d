# Going on without a slow neighbour

## The problem

A slow neighbour may delay only what goes to it or through it. But [a busy one was waited for](third-slow-or-absent.md) without a limit, and an origin seals in order. So [edits that never went there were half a minute late](bugs/a-slow-campus-stalled-edits-that-never-went-there.md).
That rule had a reason. Going on without a neighbour costs notices and opens the origins' windows, and a load of 300 peers once died of that.

So the question is how to tell one slow peer from a bulk load or an overload of all.

## The options

A link's open messages become stuck after five seconds, and the link stays awaited. That needs no new section, and no backlog is paced. The time counts for messages that are not yet sent too, since the window may be full of stuck ones (`Lag`). The options differ in when it is done.

The figures are of [the model](what-a-freeze-costs.md#the-model), with 100 peers. Each is one run, which repeats exactly, and no row differed.
In the first the second largest campus is forty times as slow, at 850 edits a second. In the second all get about twice what their five cores can do, for 20 s.

| when | one is slow: p90 of the transactions that do not touch it | slowest of those that do | all are overloaded: waves' notices sent for a row | engines' µs a row |
|---|---|---|---|---|
| never, as before | 80.7 s | 137 s | 0 | 638 |
| up to 256 changes, while few notices are known and this peer is not busy | 82.9 s | 140 s | 0.21 | 717, for 677 on that build |
| up to 4,000 changes, while this peer is not busy | 3.3 s | 161 s | not run | |
| **up to 1,000 changes, while neither this peer nor another neighbour is busy** | 3.3 s | 161 s | 0.12 | 662 |

The second line was my first choice. It passed all four scripts of the tester, and did nothing at size, where both of its bounds are soon passed. Without the test of this peer's load, a row of the overload took 732 µs.

The price is in the third column. The slow peer follows nearly every origin, so it must read the notices too, and catches up a sixth later.

More than a thousand changes are stuck only if an own transaction is kept back whose tables cannot go to that neighbour. A load of all tables never meets that. Once over 4,000 are stuck, the commits of the tables that can go there wait until it has taken them, or falls silent. So an import has at most about 12,000 changes under way.

## What lost without a run

| option | why not |
|---|---|
| A neighbour that leaves a message for four seconds is behind, busy or not. This was the tester's trial | Nothing holds a bulk load back any more, and the link's backlog is then paced |
| One vague notice for a large message | It does not say which rows are stale, so later waves could rely on them |
| Holding a commit back by its rows | Where they go is known only once the transaction is committed |

## A mistake

I first counted the changes that were open at the deadline. The tail of every large wave is small, so a transaction that had shown whole came in dozens of steps. `SlowPeerTest` found that. It is now the most that was open.

## Open

- Over a thousand changes that wait two hops away still keep back their origin's other edits (`SlowNeighbourTest`). The origin would have to ask down the wave's tree, and be told whether that peer is slow or absent.
- At the peak most peers have a busy hub for a neighbour, so there the old rule still holds.
- In the model the slowest 1% of the transactions that do not touch the slow peer still took 98 s. All that took over 10 s had been sealed within 8, so they waited for a notice that may reach them, or for another transaction, as they would if it were frozen.
- A hold that only lacks its seal names the origin, and not the slow peer.
