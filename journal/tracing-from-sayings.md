# Tracing from what was said

## The problem

`why` across peers and `arrived` rested on the second core's derivations. Each value carried a token for every row that it was made from,
and a receipt ran the rules over a row's history to guess whom a transaction goes to. The guess was wrong both ways: a fill had "arrived"
at a peer that lacked it, and a delete never arrived at one that had lost the row before. Eight tests of it were expected to fail.

The third core had neither command, and at 50 million rows a row has no bytes to spare.

## The options

| option | cost for an ordinary row | verdict |
|---|---|---|
| Each claim carries a sealed name of its speaker | a cipher call, and some 30 bytes in the frame, the saying and the event (estimated) | Not built. It would also make the children of one parent say different things, which is quadratic |
| A wave's answers name the peers that it changed | a record at the origin for each transaction | Not built. A laptop is no part of a wave, and an exam that a later enrolment lets through travels in another wave |
| Read the sayings, which replay stores anyway | none | Built |

The first two were the plan.

## What is built

**A receipt** reads the transaction's parts, and its events in those rows. Its recipients are those in the stored sayings of these rows and of their readers.
No rule decides who gets it. A speaker is stepped only to explain why a correction was *not* sent.

**Carriers.** The receiver cannot know that a queued enrolment brings an older exam, and nothing indexes a counted claim by its values' authors.
The sender knows, so it lists the transactions in which it said something of the exam, and the client asks the receiver with those.

**A witness** is four numbers that the claim's event has anyway: its transaction's clock and origin, its birth, and its source. The source is a keyed hash of
the speaker, so it is the sealed name that the plan asked for, except that it cannot be opened: the sender searches the transaction's speakers for it.
The birth lets a client skip a relay that is away.

**A route** is a set of places, so its order is worked out when somebody asks. The command line corrects it at each hop.

## The judge

The 30 tests of the commands passed almost at once, which said little. `TracedScenario` plays a scenario, asks `arrived` for each transaction before each sentence, and
checks that no later step shows more of one that had arrived. At rest it checks that nobody is still to get anything, and follows each row's trails to their origins.
20 of 677 scenarios failed at first.

| scenarios | cause | cure |
|---|---|---|
| 7 | A trail went round a cycle for ever, since each peer explained its rows as they are now | A used value names the event by which it had come *then* |
| 2 | The same on a recursion: two depths of one fact had one witness | The depth is part of it |
| 4 | A trail ended early: another support of the row was followed, or the speaker had been woken by rows that have nothing of the value | The transaction's own support is followed, and the carrier's speakers are searched too. One is left |
| 3 | "Still to get it" for good. I had thought that two rounds of asking were enough, but a relay learns of its own carriers only when it is told the sender's | A round for each hop |
| 3 | The judge's own fault: an engine knows of a step before the sync that announces it | It counts by step numbers |
| 1 | `why` resolved a placeholder in a column that does not | |

## What the commands' tests found in the core

- `only_expected` was ignored, so the console deleted a child that had come after its last count.
- Edits in one transaction with an undo were acknowledged and dropped.
- The undo of an override in a `NOT NULL` column was refused on a ring of three, as in the tutorial.

## Open

- A late transaction that only takes back what later ones had said leaves no saying. A notice names its recipient while it is stuck, but none is written for a laptop.
- Two trails are wrong: one has a gap, and one goes round a cycle after a corrected key. `TracedScenariosTest` has both.
- Each question searches the whole transaction, and for a parent all its readers.
