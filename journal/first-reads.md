# What a peer that has lost its disk may serve

**Problem.** A recovered peer has its rows back, and judges afresh from the board which transactions show. That judgement is not the one that the lost disk had made.
`LostDiskTest` found a first read that lacked a transaction which had shown before. Its one pinned seed had hidden how usual that was: 9 of 12 fresh seeds of
`LostDiskStormTest` failed, 6 of them at a recovered peer, which lacked up to 167 transactions when it began to serve.

Comparing what a peer showed when its disk went with what it showed when it was ready gave three causes.

| a transaction that had shown | because |
|---|---|
| was kept back for a moment | A recovery needs all neighbours, so it tends to end just as an outage does, with much in flight. This was nearly all of it. |
| waited for the peer's own repair | Its part for an absent neighbour had been lost, and the repair that brought it was stuck further on. |
| had a stuck part that now concerned the peer | A later enrolment had opened the way for it. |

## Options

| the peer serves | result |
| --- | --- |
| once its repairs are sealed | 3 of 40 seeds of `LostDiskTest` went back. |
| once they show | None did, but it does not recover while far peers are away. |
| once no transaction waits for the last repair alone | None of 36 did. But the storms above failed, and it could stay at 503 with nobody in `waiting_for`. |
| once all that the lost disk may have heard of shows | On paper. Under load some such transaction always waits, so any outage would keep it at 503. |
| once all shows that a neighbour has *confirmed* before the step | On paper. It is the only exact one, but costs a round trip for each such step, and a peer that is not heard could show nothing. |
| **once all shows that it had told its neighbours with the step, and all else that is sealed has had its turn** | The same 12 storms passed. |

Only transactions that show in spite of a claim or a reliance are told (`Showings`), since the board decides the others in the same way again. So nothing is sent while all
is well. Stamps were chosen over a mark and its exceptions for each origin: a stamp is true for ever, so any two neighbours will do, and nobody needs the whole list.

What is left: a peer whose frames have stopped getting out goes on showing for some seconds. If its disk goes just then, those transactions are judged afresh.

## Wrong guesses

**Bisecting.** It led to a commit that holds a little less during an outage. Over 40 seeds the test failed three times with that and four times without.

**Three backups at once.** Seed 5064367 was put down to that, but shrank to one. The lost disk had acknowledged the end of a derivation and not the derivation, which came again alone.
The first core had met and mended just this. Messages that were made for a lost disk now leave empty.

**A recovering peer need not wait for any repair.** It dropped repairs from the needs of all that it was supplied with, since a supply lacked what a repair had withdrawn.
When that was extended to the whole recovery, for the sake of neighbours that recover together, a storm showed the ends of another peer's sweep without the copies that replace them.
The fault was in the supply. It has no carrier, so it could not rely on an end for which it left something out. It now gives what is dead at birth by an unstable end, unless the board shows that it was never sent.
Without that exception an exam left for a campus at which its student was no longer enrolled.

The recovering peer's own work had the same hole: a verdict that it gave again on account of a waiting edit went out with the repair, ahead of that edit. It was 7 of the 16 wrong
seeds with a lost disk among 19,800. Those reliances are now kept for the repair (`Arrears`).
A verdict of that time also needs what it has weighed. At first that was everything in the cell, so the pass of an old grade needed a later rival, and a second peer that recovered during the
same outage lacked the grade. It needs only what is not after its own time.

**The supply has all that was sent.** A parent that a child has brought is preferred to the parent's own. Round a ring, the child's echo brings one that rests on what the lost disk had passed on.
The supply gave only that, and the sweep then ended it. An inventory now gives both.

**Eleven of 179 storms held a transaction again because their peer had not been heard.** So it seemed, since all waited for the peer's own repair. But the one that was traced had never had a notice. A rule for
changes of definition made a transaction wait for any repair that brings rows of it, and a recovering peer had yet to decide them all. The six that were run again pass without it.

## Neighbours that lose their disks together

`LostDiskStormTest` spares the neighbours of a recovering peer, since they may have its only log. A trial lifted that, and let deposits outlive their disk. With 800 rows and 50 edits a second, 7 of 74 storms failed,
some with five neighbours recovering at once. That was before the last three of the faults above were mended, and it was not repeated.
