# Which stuck rows to wait for

> This page is about the first core, which [was replaced](second-core.md) after commit 8910e27. Scouts, guards and subjects were kept.

**Problem.** A peer held a transaction whenever mappings led to it from the table of a stuck row. In a consortium they nearly always
do, so with 2 of 24 campuses away, 14 to 18% of the deliveries that lacked nothing were held.

| option | outcome |
|---|---|
| Reachability between tables | Sound, with the figures below. |
| Recognise a subject by the routing rows that have arrived | Needs no traffic, but misses a student's first grade where enrolments do not travel (reasoned). |
| Dummy edits along the whole route | Traffic for each enrolment and each hop behind it, and a dummy cannot make the joins that translate ids (reasoned). |
| **A scout on the last hop, and the rest traced backwards through the mappings** | Every effect here passes a neighbour's guard, so that neighbour alone need say for whom it is open. |

A surrogate id is named by the hash of its natural key, so half of its name serves as that key's tag. A sender thus tags a stuck
row without a look-up. A peer that renames such a row breaks the link, and tells everybody.

## Courses

Tracing the student is not enough. An exam brings its course, and the course joins every other exam, so soundly everything reached
everything again. These ways are marked *indirect*, and the question became when to ignore them. `WaitingTest` gave the counts; its
campuses enter exams on each other's courses and contradict each other, which a grading week does not.

| indirect ways are ignored | in 200 networks: late effects not waited for | held for nothing |
|---|---|---|
| never (tables alone) | 4 | 37% |
| unless the origin says something new of the course, or a course here rests on a token that the edit closes | 17 | 11% |
| **unless the origin says something new of the course, or the rows here about it come from another origin** | 3 | 20% |

The second missed a course's credits changing hands between origins. Those that remain are the limits in
`docs/guarantees.md` at 8910e27. One was an enrolment that had reached the peer but not its neighbour, so a peer now counts its own routing rows as
scouts. With edits that had arrived by a live route left out, the final version waited rightly 947 times in 300 networks, and missed one
transaction, at three peers: it brought the course that an older exam elsewhere had lacked.

A constant outside a key proves less than it seems, since the absent peer may have overruled that cell. So a filter is a guard too, with the row's own key as its subject.

## Figures

`week --peers 24 --rate 200 --seconds 30 --offline 5`, on a shared, overloaded machine. Every such run, before and after, was void: 3 to 9
deliveries, mostly of deletes, neither showed nor were held. The final rows were right.

| rows | held with nothing missing: tables alone | with scouts |
|---|---|---|
| 60,000 | 18.0% | 6.8% |
| 150,000 | 13.6% | 5.1% |

What is left has not been broken down. The likely cause is an origin's first exam on a course, which small networks have many of.

Without faults, 12 peers and 150,000 rows took 4.7% more CPU to load and 4.1% more under edits, and the same disk. With 24 peers, loading took 12% more
in one side-by-side pair, and from 15% less to 20% more in runs at different times. Tracing the ways of 300 peers takes about half a second of CPU at each, at its first claim.

## Enrolments that let others through

A stuck enrolment or student can let through another enrolment of its own transaction, which has got further. Any peer that had some of the transaction therefore waited, and nearly every
sheet registers somebody. `VirtualWeek` with 24 campuses, two offline and a hub killed halfway, listed the ways that blocked each of 578 needless holds:

| cause | holds |
|---|---|
| that way alone | 186 |
| a way that the scouts had opened, or harm | 37 |
| parked behind a waiting transaction | 355 |

| option | outcome |
|---|---|
| Ignore such ways | 4.8% held, but it splits a transaction (`2-an-enrolment-that-lets-another-through` has such a case). |
| Wait only if an earlier message of the transaction has passed on that link | Unsound where mappings send a student's enrolments by different routes (reasoned). |
| The origin publishes the routing rows of a claimed transaction | A new kind of entry on the board, and tags of rows that are not stuck (reasoned). |
| Count in each edit's name all rows that the transaction has for its subject | 9.0%: the student's exams counted too, and do not all go the same way. |
| **Count only rows of tables that feed a guard** | 4.8%. If the claims name that many, none has got further. |

| campuses | rows | edits a second | seconds | held with nothing missing: before | after |
|---|---|---|---|---|---|
| 24 | 30,000 | 200 | 30 | 18.2% | 5.0%; 3.7% and 5.1% with other seeds |
| 24 | 150,000 | 200 | 60 | 12.8%, 11.9% | 2.5%, 1.6% |
| 100 | 300,000 | 300 | 60 | not measured | 0.3%, before the two faults below were mended |

With 30,000 rows, 85% of what is left is parked behind a transaction that waits, mostly a grade of a student whose registration is in a waiting sheet. The promise asks for that.

One run on real processes, `week --peers 20 --rows 60000 --rate 100 --seconds 60 --offline 5 --kill-hub` on four cores, held 1.5%; eight seeds of that size in virtual time held 0.5 to 2.2%. That run was void: one correction
neither showed nor was listed at five registries during the outage, for a reason that is not known. The final rows were right.

The needless waits had hidden two real faults, which then showed in 3 of 66 storms: an edit whose row's insert is stuck further upstream, and an edit of which only a part has come, by the stuck link itself.

## What was unsound

Each of these split a transaction or lost a row for a while. The first two were found on separate machines, the rest in virtual time.

| what happened | cure |
|---|---|
| An exam's course came by one route, and counted as the arrival of the exam, which was stuck on another. | What passes an export is only a *share* of its edit. |
| A waiting transaction was judged again with each message, and showed between two of them. | It is judged again when a claim is closed. |
| A stuck enrolment let through another enrolment of the same transaction, which had got further. | Such ways count for a peer that has any of the transaction. Counting them for stuck exams too, which only bring their student along, took the needless holds in `WaitingTest` to 34%; without those, 29%. |
| A transaction was thought to bring nothing, and what then came showed message by message. | Claims are kept after a transaction's turn, and late parts are judged with the rest. |
| A returning peer took one neighbour's backlog for the live route that excuses another's. | No excuse for a neighbour that is talking. |
| The exam by which a course had been sent was deleted. That ends every exam that rests on it and sends them again. The end came by a live route and the replacement was stuck, so grades vanished for the length of the outage. | An edit that has done such harm here has no excuse. |

An update does the same harm where a grade is looked up in a scale. We first told that from the sender's side, by whether the stuck message restates a row, and it missed the case in which the update
is stuck before the peer that would restate it. The receiver now asks whether the update ends a cell that has only ever come by a stuck route. A row that leaves a filter in a triangle came by the live route too, so it still goes at once.

A grade was also not waited for when its student's enrolment was stuck as well, since no scout had come. The stuck enrolment now serves as the scout. After 130 s of outage, two runs of `VirtualWeek` had 3 splits between them; before, after 200 s, they had 35.

An origin's first exam on a course once counted as news for the whole network. With 2 of 24 campuses away that listed 356 holds at peers that were to get nothing, in 3,062
deliveries. It can upset only other origins' rows, which a peer knows of, and the figure is now about 25.

## An overloaded machine is no outage

A bulk load on a machine with more peers than cores made turns of 1 to 5 s, so within ten seconds peers took each other for unreachable. That fed itself: a claim lifts the origin's
window, and a link that is behind is claimed again every second. With no fault at all, transactions were held as `waiting_for_peer` and could come in two steps, and claims took a third of the processor time.

| option | loading 2 million rows on 24 peers and 8 cores, single runs |
|---|---|
| As it was | 365 s and 2,583 s of processor time; 98 links were given up in the first half minute |
| Transactions of 200 edits in place of 2,000 | 108 links were given up; broken off, unfinished, after four minutes |
| Take the link's heartbeat for a receipt | Not built: one starved peer would then hold up its neighbours for good |
| **A peer adds its own slowness to its patience** | 175 s and 983 s, and no link was given up. Nor was one with 100 peers and 3 million rows |

A peer on a sound machine keeps its four seconds, so a slow neighbour is still passed by. The allowance fades by a quarter of a second each second.
