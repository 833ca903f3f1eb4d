# Showing a transaction whole

> This page is about the first core, which [was replaced](second-core.md) after commit 8910e27. Acknowledgements, claims and wills were kept.

**Problem.** Exchange derives from whatever has arrived, so a message under one transaction can hold effects of another
that is still on its way. The Python models joined exchange to completion with sixteen separate rules, and 13 of 54,000 runs still showed a split or
undid a delete.

| option | outcome |
|---|---|
| Shared epochs | Every step needs word from all 300 peers, and the slowest sets the pace (reasoned). |
| Transactions that touch one row wait for each other, and cycles of them merge | Exact, but waiting spreads through each origin's order: one bulk import would stall everybody who shares a course with it (reasoned). |
| **A gate on each advert and piece of news** | Only the row that needs two transactions waits for both. |

Gates rest on one invariant: whatever has a gate travels under a transaction in that gate, so when the gate is sealed, it has
arrived. Only suppression can break that, when a row stays silent because an unsealed transaction has already covered it. So a row is
picked once for each set of its unsealed transactions, smaller sets first. Nearly always there is one set. A first version picked only the smallest and
the largest set once a row had more than three rivals. We took the gap for theoretical, until two origins racing round a cycle showed it. Every union is picked now, until they are [too many](crowds.md).

## Acknowledgements without debts on disk

Dijkstra and Scholten's scheme keeps, for each message, which others it caused, and that would have to survive a crash. Here a message has a depth, and is
acknowledged when no unsettled message of its transaction is one deeper. The outboxes alone give that after a restart.

## Claims

A first design relaunched a stuck message under a new transaction of its addressee. It needed acknowledgements to wait for
seals, which can deadlock, and was dropped before it was built. A stuck message now keeps its transaction, and the addressee closes an origin's claims on a link
at once, when what it had then sent for that origin is settled. Claims need no place in acknowledgements: links are FIFO and every frame
starts with the board, so nobody hears of a seal before its claims.

A closing first waited for everything in its peer's outboxes, and the next began only after it. Each could take a whole time-out, on a message that had nothing to do with it.
Together with a grace of eight seconds that a lagging neighbour got for express messages, that kept a returned peer waiting for 10 to 14 s in the fault test. Closings now overlap, and only a prompt
neighbour gets that grace. Of eight failing seeds that we replayed, seven then passed. In the eighth, a recovering peer's share of a transaction named no edits, so no live route could stand in for it.

A peer with one neighbour gets no claims, or three days offline would flood the board. It is told no seal until it has its backlog. A first version
treated every such peer so, and showed half of a transaction that came back from it into another table; it must now be a laptop, or only echo.

## When to claim

| rule | outcome |
|---|---|
| After 4 s without progress, with every claim sent to every peer | A load of 3 million rows on 300 peers collapsed. Claims on slow hubs let the origins seal and send more, and took three quarters of the processor time: 442,000 of 767,000 rows were entered after 170 s. |
| After 20 s of silence; an origin's window shrinks when a seal takes over 2 s | The load finished (183 s, with 6 s). But a slow peer held its neighbours up, and a real outage of 100 peers still flooded the rest: a fourteenth of the load got through, and a machine ran out of memory. |
| After 4 s, with a page of the board for each origin | The same outage under 1,000 edits a second stayed within 15 GB a machine and came to rest. But a long queue counted as an absence, and split transactions in 19 of 100,000 random networks without a fault. |
| After 4 s, but without the excuse of a live route if the neighbour is only slow | Two connected peers of a triangle would wait for a slow third. And each such claim would have to be made again when the neighbour dies (reasoned). |
| After 4 s without progress | A peer that lags, or a thin line, makes steady progress and would hold others up (reasoned). |
| **After 4 s, unless the neighbour is busy: it confirms receipt within 2 s, and keeps taking messages** | None of the 19 splits. |

A link *follows* an origin once anything of that origin has used it. An origin's page and seal go to everybody while at most 64 claims are open, and beyond that only along
the links that follow it. In `BystanderTest`, 1,000 stuck transactions cost a stranger less than a byte each. The price is that in a large outage a peer that has
never had anything of an origin does not list that origin's waiting transactions.

What tells a busy neighbour from a slow one is where the time goes: in our queue, or after a message has left. The price is that a prompt peer with too little
capacity slows the origins that feed it, through their windows. We first kept claiming for busy leaves, for which nobody waits; an origin then showed its own echo in up to 51 steps.
Patience once began anew with each connection, so a neighbour that kept calling and never answered held others up for good (`SlowPeerTest`).

Without the exception, the 4 s rule cost a bulk load, in which healthy hubs are that far behind. Loading 300,000 rows on 60 peers took 8.6 GiB and 0.37 GiB of disk just before it (three runs), and 10.2 to 10.5 GiB
and 0.55 GiB just after (two runs; a third broke off after five seconds, for an unknown reason). Processor time rose from 479 to 552 s to 571 to 591 s.

The 4 s rule then fired in the simulator without any fault, on links that its tiny windows had slowed to two messages a second. That was luck: the exact checker
judged those runs, and showed that waiting was unsound (see [waiting.md](waiting.md)).

## Own edits

An own edit shows at once, and its news once also ended adverts that had come back round a cycle, so a row flickered until the echo returned. The
simulator found it. Delaying all such news until the seal split the replacement of a placeholder into two steps; only news of the row's own
passes, against adverts from a neighbour, is delayed now.
