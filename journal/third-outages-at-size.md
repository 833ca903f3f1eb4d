# An outage among 300 peers

These are in-process engines in virtual time (`VirtualWeek`), with 100,000 rows. Fifteen campuses are offline for 20,000 edits, and the largest hub is dead for 20,000 more. Each figure is one run.
That harness waits for each answer, so it says what an outage costs and who waits, but gives no latency at the peak rate.

## What it costs
| with the hub dead | notices published | pages sent | messages sent |
|---|---|---|---|
| each notice in full | 763 kB | 86 MB | 19 MB |
| **what a message's notices share, once** | 340 kB | 55 MB | 20 MB |

The first run had 20,000 edits before the outage and the second had none, so the edits differ. A notice still crosses some 160 links, since every follower of its origin hears it from each neighbour that follows it too.
Such a repetition is no longer decoded. Telling each follower by one link would save most of the rest, but needs a choice of that link which survives faults. Judging notices was about a tenth of the engines' time, so that was not built.

Two things grew at peers that an outage does not concern. The index of stale rows was in the heap, and now spills. And every neighbour was told of each wave that a peer showed while it was stuck; now only those are that exchange something of its origin.

## Who waits
10.3% of the deliveries with no absent campus on their way were held, and the audit found no breach. The edits are 40% of the rows here, against 6% in ten minutes at full size.

With 3 of 24 campuses away (`OutageTest`, 18.5%), these were the causes:

| cause | itself | behind one such |
|---|---|---|
| a student or an enrolment is stuck, and may let exams through | 116 | 304 |
| a correction or an exam is stuck, and may come back | 52 | 15 |
| a transaction that really lacks a part | | 42 |

So two of three only follow a transaction that they were made from, as promise 2 asks, and four of five go back to [new subjects](third-new-subjects.md). I found no sound way to tell a new student from one whom the absent campus has enrolled itself.

## Waits of over 10 s
| case | cause | now |
|---|---|---|
| `faults`, tangled seed 728 | It was blamed on time-outs that add up. In fact only the *first* untaken message had a deadline, and behind the end of a backlog that was one for which no wave waited | mended |
| tangled seed 9005 | A campus deletes a sheet with a remark by a peer that lost its disk before it could seal. The delete carries that remark, so it waits, and the campus's later edits of the same rows follow it | open: only its origin can seal a wave |
| a black-box checker, with sheets and lines going opposite ways round a ring | A transaction waits with an earlier one of its origin that edits the same row, or inserts its parent. Promise 2 allows the first, and asks for the second | unchanged |

Letting an update pass a waiting update of its row took one line, and broke only the manual's own example. It would not have satisfied that checker, and was not kept.
