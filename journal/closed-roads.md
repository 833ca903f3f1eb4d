# Roads that were closed before the engine was written

> This page is about the first core, which [was replaced](second-core.md) after commit 8910e27. These roads are still closed.

**Problem.** A derived row must disappear when its support does, also round a cycle and with a neighbour away, and every
order of arrival must give the same tables. Small Python models tried the obvious ways first. Their figures are below;
the two marked "reasoned" were never built.

| idea | why not |
|---|---|
| Each receiver chases every origin's log, as ORCHESTRA does | 300 copies of 50 million rows, and every campus would see every grade (reasoned). |
| Count a row's supports | A cycle supports itself. |
| Count hops | One delete took 61 messages a link, and a triangle with one peer away kept the row. |
| Keep every witness of a row | Exponential in a mesh with joins (reasoned). |
| Pass on every candidate, and choose only for display | A corrected value goes on driving filters and keys. 10,000 exams that state one course title make 10,000 candidates to join. |
| Pass on whichever value wins at the moment | Depends on arrival. Two relays that rank each other's source higher ended one way in 25 of 100 orders, the other way in 26, and had not settled in 49. |
| Apply each message as a transaction | The parts of one transaction come by different routes. |
| Hold a transaction by keeping what is there | A peer that heard things in another order keeps something else, so history has to be part of the result. |

**Chosen.** A meaning in stamp order, computed optimistically with lifetimes and one witness at a time: see
[exchange.md](exchange.md), [completion.md](completion.md) and [admission.md](admission.md).
