# Large work

**Problem.** A bulk import or an edit with a huge fan-out must not stall other origins' edits, or local reads and writes. The second core did a fan-out, an own commit and an admission
in one turn each. Five cases of `LargeWorkTest` failed, and `bin/crosswalk-lab stalls` showed it on real processes. These are the longest times in seconds at origin, relay
and far end, beside 100,000 rows: medians of three runs on an idle 32-core machine.

| large work | a local write, before | after | another origin's edit, before | after |
|---|---|---|---|---|
| one transaction | 9.8, 3.8, 3.0 | 0.8, 0.5, 0.6 | 10.0, 11.4, 11.4 | 1.6, 1.9, 1.8 |
| a fan-out at the origin | 2.1, 1.7, 1.8 | 0.1, 0.4, 0.4 | 3.4, 3.4, 3.8 | 0.7, 0.8, 0.9 |
| a fan-out at the relay | 0.1, 2.1, 1.7 | 0.1, 0.0, 0.4 | 2.5, 2.5, 2.6 | 0.6, 0.6, 0.7 |
| a backlog of small transactions | 0.1, 0.3, 0.2 | 0.1, 0.4, 0.2 | 1.2, 1.7, 1.6 | 1.3, 2.0, 1.9 |
| a request of about 60 MiB | 11.4, 5.0, 5.5 | 3.3, 1.9, 2.1 | 11.7, 12.5, 12.5 | 5.8, 6.5, 6.5 |

The large transaction itself is answered in 12.9 s in place of 9.5, and shows at the far end as soon as before. The whole run takes 11% more processor time.
The backlog showed in 12.8 s in place of 11.6, which is not explained.

Only the options in bold were built. The others were dropped by reasoning.

## Fan-outs

| option | outcome |
|---|---|
| Run it as a job, as the first core did | It reads the whole other table, so any new row there makes it begin again. |
| Do it again later, with all of the row's items counted as fresh | A derivation that was sent before would look dead at birth, and its end would be lost. |
| **Cut the searches off, and store which items were fresh** | The record is a debt of the wave, so nothing is sealed early. The place in the search is in memory only, since sending twice does no harm. |

A match that was born after the cut has met the fresh items already. It is skipped, or an end would tell a neighbour the key of a row that was never meant for it.

## Commits and admissions

| option | outcome |
|---|---|
| Admit in slices, and hold back the step | Every read of the engine and every small transaction would have to know the hidden half, and a power cut would need a record of it. An own transaction could not be refused any more. |
| A cursor in each loop | Drafts, exchange, trial and rehearsal would all become state machines. |
| A snapshot and a parallel thread, as in the first core | It needs snapshots in the store, and a simulator that decides when a job ends. |
| **The same code as a coroutine, on a branch of the store** | It pauses after so many rows. The branch notes what it reads, and is merged if none of that has changed. Until then nothing is visible or on disk. |

Java has no public continuations, so the host lends a thread for the stack. It never runs beside the engine, and seeds repeat.
Small work never waits. A job that it has outdated begins again, and after three tries its work is done in one turn.

**The stamp.** Small writes are answered while a commit runs, so it must be stamped after them. The first core ran it under a stand-in clock and replaced those bytes at the end. Tokens are now hashes of the stamp, so
it is drawn ahead instead, and the job begins again if the clock gets there first. With 0.2 ms for each edit that happened on a crowded machine, and the answer took 34 s. It is now 0.3 ms. The price is that clocks jump by what is
left of the lead: about 20 s after 100,000 edits.

**Overtaking.** A small transaction may show while a large one is being admitted. That is right only while the large one is unstable, since then the small one says if it relies on it. The first core left this gap open.
Now a receiver of a large transaction puts a claim on itself, which concerns nobody and keeps the transaction unstable until it shows there. Without that claim, it admits in one turn.

## Wrong guesses

- A transaction's list of rows was emptied once they were admitted. Its excuses are found in those rows, so it showed and was listed as waiting too: 17 of 300 seeds failed, where 1 had.
- Taking it off the list of waiting transactions after its admission also took off the hold that a constraint had just put on it.
- Setting a large transaction aside split the step in which all that has waited for a peer shows.
- Only what came before the seal was first thought worth a claim. On an overloaded machine a relay admitted in one turn of 6.6 s, most likely because its messages had been claimed and sealed early.

## What is left

The merge is one write to the store: 0.3 to 0.5 s for 100,000 rows on a crowded machine, and 0.2 s more at the origin, which encodes its messages then. Most other long turns are the garbage collector's, at up to 1.8 s there,
since a job keeps all its rows in the heap. [Performance](../docs/performance.md#large-work) lists the work that is not sliced.

## A backlog

With `week --peers 14 --rows 100000 --rate 200 --seconds 30 --laptop-edits 20000` on a crowded machine, live edits took 7 to 13 s at p99, and 1.6 s without the laptop. The lanes of
the outboxes were fair, but a peer takes in all that has come in one turn, and the laptop sent 4,000 rows at once. Its seals came in bursts of 160 transactions. The worst turns, of 4 to 5 s,
were not at its campus. They were further on, where two thirds of the time went into `Firing.shadow`: each unstable transaction brings a derivation of its course, so a row costs more the more is under way.

| option | outcome |
|---|---|
| Receivers take in a slice a turn, origins in turn | Not built. Seals and receipts go by the order of a link, and the rows would be as dear. |
| A smaller fixed window | Not built. 200 rows for each seal of a second would take hours over two million edits, and throttle a busy campus. |
| Pace all that queues at an origin | Not built. Under overload a campus would fall behind its own clients. |
| **Pace what was committed offline, by the time that its seals take** | Live p99 2.0 s, and the backlog through in 24 s in place of 36 to 60. |

The first controller multiplied the window by the ratio of one seal's time to the target, though that seal was of an earlier window. It now goes by what was under way then. The price is the start:
in `BacklogTest`, 10,000 rows on an idle way of 0.7 s take several seconds longer than at once.

On an idle 32-core machine, with 24 peers and three runs each, the p99 fell from 6.9 s (5.0 to 8.1) to 2.2 s (1.8 to 2.5), and the backlog's time from 36 s to 22 s.
