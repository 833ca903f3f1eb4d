# Which stuck rows to wait for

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
[guarantees.md](../docs/guarantees.md). One was an enrolment that had reached the peer but not its neighbour, so a peer now counts its own routing rows as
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

Claims still go to every peer, and stay on its disk until they are closed. A peer that has nothing else of a transaction may still have to list it, and only that peer can tell.
