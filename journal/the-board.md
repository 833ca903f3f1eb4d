# What an outage costs those who only hear of it

**Problem.** With 300 peers on three machines, partitions and power cuts left an ordinary peer with 67,000 claims. The network never caught up, and a machine ran out of memory.
The first core had come through the same audit.

All counts below are from `VirtualWeek`: ten calm seconds of edits, twenty with every third peer cut off from the others, and five after the heal. A *telling* is one notice, or one change of a claim, on one link.
They are single runs, with seed 3.

## Where the cost was

The first guess was that the outage itself spreads too far. It does not: with 100 peers, a claim was told 18 times while the network was split. It was the heal that cost, with some 320 tellings for each claim,
and by then notices had taken nine times the bytes of messages.

| who is told a page | tellings, 100 peers | bytes of notices |
|---|---|---|
| Whoever its origin's transactions have reached, and whoever has ever asked. Each waiting peer and each new connection asked all neighbours, for good | 1,182,000 | 221 MB |
| Each link follows a page up to a clock, and a claim's parts go once | 1,136,000 | 146 MB |
| That, and a reliance brings along no other page, which is unsound | 1,147,000 | 150 MB |
| What is only overheard is dropped when the board grows | 941,000 | 128 MB |
| **That, and in a large outage a peer asks nobody if some link has brought it that origin** | 484,000 | 69 MB |

So the second guess, that reliances drag all pages everywhere, was wrong too. Counting the tellings by origin showed that nine in ten were of one page. The largest campus also keeps the catalogue, so its transactions reach every peer.
The peers that waited for a catalogue edit asked all their neighbours, and so turned the catalogue's tree into the whole graph.

| peers, rows, edits a second | tellings before | after | bytes of notices before | after |
|---|---|---|---|---|
| 24, 10,000, 100 | 132,000 | 68,000 | 28 MB | 11 MB |
| 100, 30,000, 300 | 1,182,000 | 484,000 | 221 MB | 69 MB |
| 300, 60,000, 500 | 6,052,000 | 2,339,000 | 539 MB | 177 MB |

Dropping what is overheard had a fault at first. A claim that was queued for a link could close, and be told without the claims that had taken its place (`BoardTest`).

## What is left, and why

That one page still goes to every peer, with the claims on all its grades. A peer must list a stuck transaction that may reach it before it shows a later one of that origin, such as the next catalogue edit. Only the peer knows its scouts,
and the news has to come by the catalogue's route, since the grade's own is cut.

| option | outcome |
|---|---|
| Send a notice only along links that know its subject | Misses just that case (reasoned). |
| Follow a page for each table | Misses an origin's first student at a campus (reasoned). |
| A seal lists the subjects' tags, and a peer that knows one fetches the claim | A tenth of the bytes, but the same look-up for each subject at each peer, and requests over many hops (reasoned). |
| Each subtree sends its parent a filter of its scouts | It would bound the traffic. A seal would then be good only for some peers, and a new scout would race it. Not built. |
| Keep reliances on shared parents at the peer that has them | The guess was that they are most, and matter to nobody else. Of 36 peers' reliances nearly all were about students, and mattered to a few others. |
| Merge the claims of one link | Few transactions have several claims on one link, and each transaction has to be named (reasoned). |

## The heap

A mark stops at an origin's first open claim, so everything after that stays on the board. A claim's parts now stay as the bytes that they came in. The heap keeps 8 MB of notices, and the rest is read from the disk when it is asked for.
A new connection is still told a whole page in one frame, so for that moment both ends have it in memory.

## The first claim

With the tellings halved, a profile of 300 peers showed something else: 55% of the first forty seconds went on studying the mappings, once at each peer, at its first notice. On a machine with twelve peers to a core, that is one turn of
many seconds for all of them, at the moment of a fault, and their neighbours then claim what they do not take.

| one peer of 300, in a cold JVM with the first compiler alone | before | after |
|---|---|---|
| the plan, at the start | 680 ms | 870 ms |
| the ways to its tables | 800 ms | 330 ms |
| how cells are made from others | 860 ms | 370 ms |
| which cells bear on its own | 440 ms | 150 ms |

Each study had made every mapping's body and heads again, and each search had worked out every edge again. The results are the same.
