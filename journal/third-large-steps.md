# Large steps, large commits and the pace of a backlog

**Problem.** A commit of 100,000 rows stopped its peer for 6.6 s, and showing as many stopped each receiver for 5.8 s ([large work](third-large-work.md)). All rows of a step were in the heap, and
slices counted rows and not bytes, so a text of 100 kB that fans out to 10,000 rows had not arrived after four minutes. Only the options in bold were built. The others were dropped by reasoning.

## Showing a large wave

| option | outcome |
|---|---|
| Set a sealed wave aside, and show it in slices while small ones pass | A sender names a wave that it has read only while that is unsettled there. So a later wave could show what was made from the one that is still being prepared |
| Run the trial on a branch of the store, as for commits | All its rows stay in the heap, and each edit of one of them makes it begin again |
| **Work the step out while the wave arrives** | Who shows when is decided exactly as before. At the seal only the last messages are left to look at |

Each page of rows is looked at as it shows, and as it would. The difference goes to the disk, under each row's key. The rows of steps that are taken meanwhile are looked at again.
If a fault is left at the seal, the draft is dropped and the ordinary trial decides, so there is still one rule for holds. The same code takes a huge set of small waves through the heap in pages, though in one turn.

**A wrong guess.** The holds that such a step lifts were first tried in a step of their own, right after it. `simulate` found the fault within 400 seeds: a correction showed without the held transaction that it corrects. They are now merged into the draft.

## A large commit

| option | outcome |
|---|---|
| Store its events hidden, at a stamp in the future, and retract them if it is refused | Every reader of the present would have to step round them, and a crash would need a job to take them back |
| Stamp it when it begins | Small transactions that were answered before it would show after it at other peers |
| **A coroutine on a branch of the store, with a stamp that is drawn ahead** | It is the same code as for a small commit, and a crash leaves nothing |

Showing and holding write no row, so the branch also remembers what it has asked about pending serials, holds and hidden matches, and compares that at its end. A small transaction is broken off once it has done the work of
8,000 rows, and run as a large one. That covers cascades, undos, fills and mappings within the peer, without a rule for any of them. After three tries in vain, the fourth has a turn to itself.

The lead is 0.25 ms for each edit, counted from the time of day. Counted from the peer's clock, each transaction of a bulk load would have driven the clock further ahead.

**A wrong guess.** That only a row which both sides edit would outdate a commit. In `stalls`, each exam of another origin is one more match of a course that the large commit only reads. All three tries were lost: the answer took 24 s, and a local write still 7.0 s.
The branch now depends on what hidden matches do to a row, and not on their number.

## Figures

`crosswalk-lab stalls`, one run, with four peers on four cores that other work shared. These are the longest times in seconds, at origin, relay and far end.

| large work | answered | shown at the end | a local write | another origin's edit |
|---|---|---|---|---|
| none | | | 0.1, 0.2, 0.1 | 0.5, 0.6, 0.6 |
| one transaction | 10.2 | 31.5 | 1.5, 1.0, 0.8 | 3.0, 3.5, 3.3 |
| a fan-out at the origin | 0.1 | 10.1 | 0.2, 0.5, 0.3 | 1.2, 10.0, 6.3 |
| a fan-out at the relay | 0.0 | 7.0 | 0.1, 0.2, 0.2 | 0.6, 0.7, 7.0 |
| a backlog of 1,000 sheets | | 23.9 | 0.3, 0.5, 0.3 | 1.0, 23.7, 23.7 |
| a request of about 60 MiB | 15.2 | 50.5 | 5.0, 0.8, 0.8 | 15.3, 6.7, 6.6 |

Two of the long waits are no stalls of a peer, and the second core did not have them. The causes are from reading the code.

- The other origin's exams are joined with the very row that fans out, so they need its wave. They could show without their results, and get those with the wave.
- The backlog is a campus's, and the other origin's edits leave by the same link. A link is one queue. A laptop passes on nobody's edits, so its backlog has nobody behind it.

## The pace of a backlog

In `BacklogTest` a relay needs 2 ms for each read, and a live edit crosses it beside 10,000 rows.

| rule | the slowest live edit |
|---|---|
| 2,000 unanswered changes | 10.6 s |
| Begin with 200. Grow by what is answered soon, and shrink by half of what is late | 3.6 s, and an origin that went on writing fell behind |
| Scale the window that a message left with by 1 s over its answer's time. Always let twice as much go as is added | 2.4 s |
| **The same with 0.75 s** | under 2 s |

One run of `week --peers 12 --rows 100000 --rate 200 --seconds 20 --laptop-edits 20000`, on four crowded cores, absorbed the backlog in 36 s. The slowest live edit through its campus took 2.8 s, and no row differed.

Deposits also begin each connection with a small window. Their first frame could have a megabyte, which a poor line that drops would never carry.

## What is left

- A large wave that must be held, and one that waited for a peer while many other steps were taken, are done in one turn. The first has all its rows in the heap.
- So has a neighbour's edit that fans out by a mapping within the peer, or gives an id that very many rows mention.
- An outage during a bulk load still costs a notice for each stuck change.
