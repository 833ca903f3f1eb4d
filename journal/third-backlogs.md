# Backlogs: who passes them, and how fast they go

## A campus that returns
A link had one queue. So the edits that a returning campus only passes on waited behind its own backlog: 23.7 s behind 1,000 sheets in `crosswalk-lab stalls`.

| option | why not, or result |
|---|---|
| A second queue for each link | Not built. Debts, hellos, notices and forwarded entries all name a message by its number, so each would need the queue too |
| A queue for each origin | Not built, for the same reason. A delete must also stay behind another origin's insert |
| Number a message when it is sent | Not built. Its notice has the number from the moment that it is stuck |
| **Number a backlog with gaps, and put a live message into the first gap** | The receiver is unchanged, since it always took any rising series. So are stored queues |

Changes commute, but a speaker that runs on half a timeline says things that it must take back, and a count can fall below zero. So a message passes only if the backlog has nothing of its origin, and starts, ends or rewrites none of its statements.
I first meant to keep that in the heap. Ranges of stamps by origin would have stopped every correction of an old row, and a Bloom filter of a fixed size fills up. It is now a record for each origin and transaction, and for each *old* row that comes or goes.

**The first build passed its own test, and gained nothing in `stalls`**: the live exam repeats a course that the backlog repeats too, and so counted as dependent. I first blamed the order in which links come back, and then an unsettled course; both are
handled now, and neither was the cause. With further matches let through, the slowest edit behind 300 sheets took 6.6 s instead of 29.1 s. Each is one run on crowded cores, in which the backlog took 21 and 29 s.

Once one message of an origin has had to queue, its later ones follow it. So a correction of a row that the backlog brings, or a delete from one of its courses, still holds up its origin on that link.

**A wrong assumption** was that a neighbour has taken nothing beyond what this connection has sent. One that recovers keeps its inbox across connections. The simulator found that as a count that never reached zero; it could also have dropped a passing message as a repetition.

A test of passing after a restart showed that a start forgot which links were behind. With a connection in its first second, the whole backlog then went unpaced.

## A laptop that returns
`week --peers 12 --rows 50000 --rate 100 --laptop-edits 400000`, on six cores that other work shared, took 439 s: 910 edits a second, where 30 minutes for two million need 1,111. The peers on its way waited for their sockets in two of three samples.
The window left in one frame, each peer took it in one turn, and so it went down the route as one lump.

| change | result |
|---|---|
| Twice the window, sent evenly over the time of an answer | On the shared cores no faster (770 a second), since the peers now waited for a core. They were in a turn in four of five samples |
| Scale the window by what was really under way | Not measured by itself. With even sending, a quick answer says nothing of the rest of the window |

A slowest live edit of 16 s in `BacklogTest` looked like a window that overshoots. **That guess was wrong.** Shorter notices had let a page fall under the size at which guests are told, and each turn then read its whole log for them.
That log had a record for each closed wave until the backlog's end. Now the floor alone closes the oldest wave, and guests cost no reads.

## Two million edits
One run of `week --peers 12 --rows 50000 --rate 100 --seconds 1200 --laptop-edits 2000000`, with `-Xms192m -Xmn128m`, on shared cores of which the peers got 2.3:

| | measured | must |
|---|---|---|
| absorbed in | **1,954 s** | 1,800 s |
| live edits through its campus, in the first 1,200 s | p99 2.4 s, slowest 3.6 s | 10 s |
| transcripts | **p99 21.8 s, and 25 failed, which voids the run** | |

The peers used 4,496 s of processor time for 10.9 million derived rows. The engine's thread at a peer on the route took about 260 µs for an edit, so with a core for each the limit is some nine minutes, and five need a cheaper row.
The failed queries waited for the copy in SQLite. Nothing slows the engine when that falls behind, which is the likely cause.
