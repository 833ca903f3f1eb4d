# Recovering from a lost or old disk

> This page is about the first core, which [was replaced](second-core.md) after commit 8910e27. Deposits, and how an old copy is noticed, were kept.

**Problem.** A peer's log can be fetched back from neighbours, and its rows follow from logs. The hard part is what it had
*sent*. Those adverts rest on tokens that only the lost disk could close, so a row that the recovered peer deleted would live on
downstream for ever. Dropping them first would make every such row flicker across the network.

## Taking back what a lost disk had sent

| option | why not, or why |
|---|---|
| Close the lost tokens themselves, by their ranges | Somebody must know the exact range of every lost start. A generous range may catch another peer's token, and that would delete a sound row |
| Put one token for the peer's whole life into every advert | Simple, but about 9 bytes more for each row and hop, always, for the sake of a rare event |
| **The neighbour closes its own passes** | Everything downstream rests on those too. It needs only the ranges of the *new* tokens, which the recovering peer knows, and costs nothing until a disk is lost |

These were weighed on paper, and only the last was built. The new adverts and the retraction travel under one *repair*, a stamp that
is sealed like a transaction, so other peers swap old for new in one step that changes no row.

**What failed.** A stale advert gets an extra token, so that news can end it and spare its sound twins. At first all got the same one.
Round a cycle, the news for that token reached a row before its own retraction did, which then looked like old news and was not
passed on: a deleted row stayed. The simulator found it in one of 600 seeds. Each row now draws a token of its own.

**A repair is never held.** Otherwise one absent peer would hold the repair at all the others, and until then the recovered
peer's deletes would have no effect there. Instead neighbours claim whatever they send to a recovering peer, and nobody closes a
claim on its links until it is ready. That alone showed transactions in parts: the claim on the way *to* the recovered peer was
closed while the rest, now in the repair, was stuck further on. Three remedies were weighed:

| option | why not, or why |
|---|---|
| Stay in recovery until the repair has reached everybody | One absent campus anywhere downstream would keep the peer at 503 |
| Let a claim on a repair hold whatever had waited | It cannot say which transactions it is about, so it would hold them all |
| **Send what a claimed or unsealed transaction did under its own stamp** | It is then claimed, row by row, wherever it gets stuck, as it would have been the first time. Such a transaction also waits for the repair, which takes back the old rows |

**An old copy may meet the wrong neighbour first.** The simulator had one show the echo of half of its own forgotten transaction.
An own stamp that the log lacks now starts a recovery, and `restore` marks the store so that any neighbour does.

**A gathering peer sends nothing.** With half of its inputs it would pass on values that the other half beats. But two neighbours
that both gather would wait for each other, so those two do exchange, and count up hop by hop until the count spans the network.

## Showing a repair

At first a repair opened as soon as it was sealed. The fault test in virtual time failed 6 of 16 seeds, and a large run took back rows three hops from a wiped campus.

| cause | remedy |
|---|---|
| It brought parts of transactions that were waiting | The receiver puts each value behind the gate of the transaction that made it |
| The retraction came by one route while the replacement was stuck on another | Stuck repairs are claimed. While one is, a row is swapped only if all that it loses has a live twin |
| A later delete could not end an old copy whose retraction was stuck | That delete waits |
| The recovering peer passed on echoes of its old rows, which its own retraction then ended | It takes those back first |
| A twin came under a transaction that was waiting, or as its late part, so the retraction opened without it | A twin of something that shows needs only the repair |
| A repair opened the late part of a transaction unscreened, and all of that was held again | What is no twin stays with its transaction |
| A relay restarted after it had claimed a later message, and took the repair's for claimed too | The outbox notes the first that it has spared |

Holding a stuck repair as a whole would have been simpler and as safe, but one absent campus would then stop all edits of old rows downstream.

**Wrong guesses about twins.** The same source and column is not enough: a correction's route brings the same source with placeholders, and names turned into
placeholders. Nor is any twin enough, since one by another route may have ended long ago.

**The recovered peer itself** showed other transactions than before, when campuses were away: 6 of 12 recoveries in a virtual grading week. It had judged them before
its scouts were back, and no longer knew which edits had come by a live route. Keeping edits in gates until all claims close would cost memory in every row. It now judges
nothing while it gathers, and leaves with two neighbours the stamps that it shows in spite of open claims. One was too few: if that lost its disk first, nobody sent them again.

## Deletes that were lost with the disk

Four seeds in 200,000 showed a transaction without its delete. The resent news closes a *new* token, while everybody downstream still has the old copy.
That went only with the retraction, and a stuck repair holds no transaction.

| option | why not, or why |
|---|---|
| Send the news after the retraction | Where the delete has long shown, the twin would live in between |
| Take the transaction's share out of the repair at every hop | Nothing would wait for those messages before the seal |
| Claim the transaction whenever the repair is stuck | One absent campus would hold all that was sent during a recovery |
| **The neighbour ends the old copy when it finds that the twin has ended** | It does so under the stamp of that end, just ahead of the retraction on every link, so the news is claimed like any other |

Of resent transactions, the news also goes before the adverts. A twin that came before its end was passed on as if it lived, and two hops behind a stuck link it showed.
Sending the latest transaction first mended that too, but let it overtake the earlier ones of its origin.

**Why not keep the old copies?** If a neighbour simply tied its old passes to the twins, nothing would travel further and nothing could flicker. But copies
downstream would then rest on a token that only this neighbour can close, so a delete could no longer end the copy of an absent one, which promise 4 demands.

## Messages that outlive the disk

Acknowledgements do not come in order. The lost disk could have acknowledged the news that voids a wrong guess, but not the guess, which was then sent again alone.
A supply leaves out what never lived, so nothing ended it: 2 seeds in 96,600 had a wrong row at rest. Messages before the last acknowledged one now arrive empty.
They stay whole in the outbox, since claims are made from them.

## When to answer again

A peer used to be ready once its neighbours had taken back the old adverts. Its rows were then back, but not always the seals that open them. A leaf hears of
no seal while it is behind, which under load it is for all of its recovery, and a neighbour that recovers too tells a leaf none. Two small tests
(`FirstReadTest`) had a leaf ready with one row of 45, and with none. Rows also stayed shut behind claims on its own links, which it closes only afterwards.
The `Curtain` now stays down until each neighbour has withheld nothing once, those claims are closed, and all that is due has been judged.

## Lost disks in a storm

A run of 300 peers had cells that went back at a recovered peer, and no virtual test had lost a disk amid other faults. `LostDiskStormTest`
does, with several disks in a run. 10 of its first 52 seeds failed.

| cause | remedy |
|---|---|
| An edit from a peer that the repair had not reached rested on tokens that were taken back, and was dead on arrival | Such a token gets a stand-in, which only the sender's own news closes (`Reprieves`) |
| While a swap passes through it, a peer may end its old pass at the row's birth, ahead of the twin. Only news from the first time on was taken for a retraction | Any end that a repair brings needs a live twin |
| A renewal, or a voided guess, passed for the delete of a hidden insert, and a transaction that showed was held again | Neither counts |
| Repairs were not screened | The rows that would take something back stay shut |
| A recovering peer left shut the rows of another peer's stuck repair, although it had no old copies | The twins count as supplied |
| A repair sent complete transactions under their own stamps. A peer that recovered next held them for the new claims | Only claimed and unsealed ones travel so |
| A transaction that had brought nothing had no neighbour to keep its excuse | It is left with the first that follows its origin |

For the first, three remedies were weighed on paper:

| option | why not, or why |
|---|---|
| Close no claim while any repair is stuck | One absent campus would keep every other outage from ending |
| The receiver claims the edit until its twin has come | It needs durable state, and holds a transaction whose routes are all live |
| **A stand-in for the token** | No state and no message. Only an entry's first arrival gets one, or it could circle just ahead of its end |

**What cannot be given back.** A supply has the history as it is now. A value that showed only because an older transaction was still waiting is not in it,
and nor is one whose twin is stuck. To be exact, a peer would have to answer 503 until every absent campus had returned. But a recovery needs all
neighbours, so it tends to end just as an outage does: in four of the first reads that were traced, the rows came back within 150 ms, and in the large run after 5 s. The `Curtain` therefore
stays down while old claims are being closed, and rises five seconds after the last. That makes the case rare and does not remove it.

With all this, seeds 400 to 459 had 2 failures at commit 29ab6f3: in 408 a grade vanished for one step, and in 442 a transaction was overtaken without being
listed. Neither was traced to its cause. Of seeds 300 to 369, a little earlier, 4 had failed. In one of those, a transaction's claims were closed while one of its values
was still on its way under a repair, through three recovering peers in a row; that is not mended.

## Deposits

A transaction goes along in the first frame that has any message, until one neighbour has confirmed it, and later only with messages
of its own. So nothing has an effect elsewhere that cannot be recovered, the usual case needs no frame or sync of its own, and a
hub's laptops do not each keep its whole log. Nobody notes who has which deposit, so a neighbour that recovers is sent them all.

## Measured

One run with real processes, on 4 cores of a 32-core machine whose load average was about 40, so it is an upper bound. In
`crosswalk-lab week --peers 12 --rows 300000`, a campus with 54,000 rows lost its disk. The whole network was ready again after 134 s, and every row was then right.

Most of the time goes to the retraction, since every row downstream gets new passes. [Changes of definition](changes-of-definition.md) use the same repair.

A repair used to open in one turn. With 150,000 rows of two columns, on a store in memory, that took 3.0 s and 2.7 s of processor time at the two peers
downstream (`LargeRepairTest`, one run). Cutting it up blindly would show a change of definition in parts. So each row is sorted as it arrives, and those in which
no entry changes open 1,000 at a time afterwards. No turn there then took 300 ms. Rows that two repairs share still open together.
