# What an outage costs those who only hear of it

**Problem.** With 300 peers on three machines, partitions and power cuts left an ordinary peer with 67,000 claims. The network never caught up, and a machine ran out of memory.
The first core had come through the same audit. **This is not solved**: the changes here cut the notices that are sent by half or more, and [the audit still fails](#on-three-machines).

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

A mark stops at an origin's first open claim, so everything after that stays on the board. A claim's parts now stay as the bytes that they came in. The heap keeps about 24 MB of notices, and the rest is read from the disk when it is asked for.
That does not bound a peer: one that waits holds on to the notices that it has judged, and each keeps the stamp of every claimed transaction that it shows.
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

## On three machines

Three runs of [the audit](../docs/development/faults.md#on-separate-machines) with 300 peers, 300,000 rows and seed 3. The nodes' speeds differ: those of the third run were slower before any fault, so it does not compare.
The shares of time are from 100 to 200 thread dumps of working peers on one machine. Taking those disturbed the first two runs a little.

| | before | with all the above, and 8 MB of the board in the heap | 24 MB, and a swamped origin brakes | that, and a rest between decisions |
|---|---|---|---|---|
| shown everywhere after 265 s | 26,191 | 35,470 | 37,400 | 26,000 |
| more each second, by then | 16 | 30 | 40 | 25 |
| memory of the fullest machine, by then | 29 GiB | 23 GiB | 18 GiB | 20 GiB after 330 s |
| the end | out of memory | out of memory after 470 s | a machine stopped answering after about 700 s | stopped after 415 s, with 22 GiB and 23 peers still to start |
| where the time went | judging claims | a quarter, later nearly half, on reading notices back and putting them away | four fifths in `Visibility.decide` | not measured |

- **8 MB was too little.** A small peer had some 60,000 notices, mostly reliances, with about 80 for each transaction in the heap. Each closing read all of its transaction's again. Remembering every notice that had left the heap took 10 MB.
  Only open claims are remembered now, and the board is read once at the start instead of five times.
- **The brake** lets an origin send one transaction a second while its page has over 2,000 notices and it is busy more than half of the time. It came with the larger heap, so its own gain is not known. It did not bound the board:
  a small peer still had 72,000 reliances and 26,000 claims. Many of those are made when backlogs are delivered, whatever the origin does.
- **A rest between decisions** let a strained peer pause for up to 4 s after one that put off over 100 transactions. The machine that had not lost its power then had a load of 9 to 11, where it had had 19 to 53.
  It was **dropped**: forced on at every peer, it gave a read outside the limit in 1 of 200 random networks (seed 41000182 with `offline`), which pass without it. The cause was not traced.

Every returning peer sets off new claims further on, and all peers work on those while the next one waits for a core to start on. That is the loop that is left. What would break it, in the order of the likely gain:

1. Decide only what has changed. A transaction that waits behind another is decided again, with all that are after it, at each new notice of it, and some are polled in every turn.
2. One notice for all that a piece of work relied on. Reliances are two thirds of the board, and they grow faster than the edits, since nothing becomes stable.
3. A seal that is good only for transactions with no rows at the receiver, so that the catalogue's routes need not carry the reliances of grades.
