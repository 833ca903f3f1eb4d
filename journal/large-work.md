# Large work

> This page is about the first core, which [was replaced](second-core.md) after commit 8910e27.

**Problem.** A bulk import or an edit with a huge fan-out must not stall other origins' edits, or local reads and writes. A transaction was one turn at
its origin and one admission step at each receiver. `bin/crosswalk-lab stalls` sends 100,000 rows down a chain of peers, and keeps the longest time that small
work takes meanwhile. These are its figures in seconds before the change, at origin, relay and far end. Today's are in [performance](../docs/performance.md), with the method.

| large work | a local write | a read | another origin's edit |
|---|---|---|---|
| one transaction | 14.3, 8.4, 9.3 | 0.7, 0.6, 0.4 | 14.5, 35.2, 47.9 |
| a fan-out at the origin | 2.1, 8.0, 10.3 | 0.1, 0.4, 2.0 | 5.3, 13.5, 23.9 |
| a fan-out at the relay | 0.0, 1.8, 6.2 | 0.0, 0.2, 1.3 | 4.1, 4.2, 10.0 |
| a backlog | 0.3, 0.5, 0.2 | 0.1, 0.1, 0.1 | 1.8, 2.0, 2.1 |
| the largest request | 9.4, 7.2, 8.6 | 1.1, 1.4, 1.4 | 10.5, 29.4, 38.2 |

The guess had been that the long turns were the problem. They were the smaller half: another origin's edit waited three times as long, since it
queued behind 500 messages on every link. Reads and backlogs were fine already.

## Short turns

Only the last option was built. The others were dropped by reasoning.

| option | outcome |
|---|---|
| A lower size limit | The interface promises 100,000 edits, and no limit on a request bounds a fan-out. |
| Slices across turns | A join, a cascade and a trial would each need a cursor. A local transaction that others have built on cannot be refused any more. |
| Admit in slices, and hold back the step | Whatever is shown meanwhile may rest on the hidden half. |
| **Try each task at once. If it proves too large, take it back and run it on a snapshot in another thread** | One mechanism serves commits, messages and admission, and none of them knows of it. |

Size is counted in keys read and written, so the simulator repeats it, and with tiny limits it sends ordinary edits this way. The job's batch notes
every key and range that it reads. If none has changed at the end, running it then would have given the same, and its writes are merged. Otherwise it runs again, and tasks that would change
what it read wait. Making them wait from the start would save that second run, but needs a lock between the two threads on every read.

## The stamp

Small writes are answered while the job runs, so it must be stamped after them, at a time that it cannot know.

| option | outcome |
|---|---|
| Stamp it first | The origin would show a later transaction before an earlier one. |
| Stamp it a minute ahead | Every clock that hears of it jumps, and for a minute "later" means nothing among concurrent edits. |
| Squeeze the small writes in below it | They would lose to edits that their authors had seen. |
| **Run it under a random far clock, and replace those eight bytes at the end** | 0.1 s for 100,000 rows. No key or value may hold a hash or a text of an own clock, so a dispute now watches the clock itself. |

## Links

Exchange takes messages in any order. Only claims and closings count on a link's order. So while a link's window is full, other origins' messages are also sent
*express*. One that is acknowledged early leaves a blank in its place, or a claim on it could never be closed. The receiver likewise goes on with later messages while one is a job.
Feeding a large transaction into the outbox bit by bit was the alternative, but wills, claims and closings would all have had to know of the rest.

## Overtaking

A small transaction may show while a large one, sealed before it, is still being admitted. But a relay that knew of the seal has not sent what the large one made needless, such as
a new grade for an exam that it deletes. The old grade then shows beside the rest of the sheet. No receiver can tell, and the sender would have to keep every world for good.

| option | outcome |
|---|---|
| Nothing overtakes for a second | An edit of an unrelated table took over the two seconds that `LargeWorkTest` allows. |
| **Nothing overtakes for a second in the same table** | A case written for it failed under 4 of 2,000 seeds before, and none after. Longer jobs keep the gap. |

## Wrong guesses

- A job first failed if a counter that it had seen as zero had risen. The tasks that waited for it raised one themselves, so a fan-out ran three times. A job now takes no such short cut.
- The longest turns left were not the merges but the vain first tries, at up to 2.2 s with the heap's growth. Work with too many rows now skips them.
- Treating a transaction that waits for admission like an outage made another show a step late, without any fault. One seed in 5,000 found it.

## What is left

The merge is one write to the store, and the origin encodes the messages in that turn, so it grows with the size. The garbage collector stops all threads too: once for 3.4 s in the largest request.
In that case a link was also slow to carry another origin's edit, probably because it was silent for long enough to be claimed.
