# Work is bounded in bytes

**Problem.** Eight scripts ended a peer with its default heap of 2 GiB, five of them again at each start. Each place that cut work into slices counted something else: changes, holds, rows or written bytes.

**Invariant.** What one piece of work has in the heap is bounded by the size of the rows that it reads, whoever caused the reading.

## The measure

`Rows` is the one door by which a row enters the heap, so it counts there: the record's bytes, and 32 for each cell, since a default takes heap and no record. `bulkRead` is the weight of those over 32 kB. It is added to the steps of replay, so every budget that counted steps now counts bytes, and ordinary rows are sliced as before.

At first every row over 2 kB counted. Much edited rows are that large, and two seeds of the simulator with contradicting cycles then passed their limits on traffic and work. Those seeds are close to their limits, which is an open bug of its own.

## What could not just be counted

| work | rejected, by reasoning and untried | chosen |
|---|---|---|
| A message on heavy rows | Smaller messages: the sender cannot know the receiver's rows. Writing the batch in mid-turn: a crash would leave a debt that is answered for half a message | The rest is a job that holds the debt. Delivery counts the message as taken, so until it is stored no frame is read and nothing of other peers shows. That costs other origins some seconds for each gigabyte |
| Holds | Storing each hold's weight: a new format, and stale once the rows grow | The rows are weighed as the hold is taken up. The trial reads them anyway |
| A popular placeholder | Weighing the related rows first, which reads them twice for every ordinary step | The ordinary trial begins, and gives up before it uncovers anything |
| A long past | Folding a segment at a time: some forty callers read a row's events. A lazy `Value`: values cross threads, and the store does not. A limit on a row's past: it refuses ordinary edits | A lazy `Cell`, which never leaves the core |

## What is still in the heap at once

- Some of a step with a fault, and some fan-outs within a peer: see [there](trials-and-fan-outs-in-a-bounded-heap.md).
- A past of millions of small changes, or one whose long texts must all be sent again. Sayings that format 11 stored keep their texts until they are written anew.
- The history that is kept when a popular placeholder's real id is withdrawn late.

A long text stays in the store after the last record that names it has gone. Only a late edit that takes back its only use leaves one so.
