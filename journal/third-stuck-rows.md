# What a stuck row does to other rows

## The problem

A peer asked whether a stuck row *itself* may come. Three times it does not, and still changes what the peer shows.

| case | found by |
|---|---|
| It has the key of another's row and another constant, and takes that out of a filter | `2-a-stuck-row-takes-anothers-out-of-a-filter` |
| It is the first to bring its course's new title to a campus, and other students' exams carry that on | `WaitingTest`, seed 7 |
| It starts a course two hops on, and the course travels without exams | reading the code; `2-a-stuck-exam-brings-a-course-that-goes-on-alone` |

## Options

The share is that of needless holds in `OutageTest`, 18.8% before. Each figure is one run in virtual time.

| case | option | result |
|---|---|---|
| constant | trust none outside a key | Tried earlier: neighbours in the ring of `faults` wait over 10 s |
| | a scout for each key | Not built: a message for each row |
| | **the peer keeps the key tags of what came through such filters** | One put for each such row |
| title | wait for every repeated update | Not built: a course has no subject, so every peer would wait |
| | **wait only if that parent is here with an older value** | One put for each parent. It misses a parent that has another key here |
| course | pass every child on as a repeated parent | 34.5% |
| | **pass it only to mappings that read the parent without a child** | 18.5%, with all the rest of this page |

## Needless holds stay above 10%

Most of them only follow an earlier transaction that they were made from, as the promise demands. To see what could be won, I dropped two rules that are needed:

| without waiting for | share |
|---|---|
| a parent that lets its children through | 15.5% |
| that, and an enrolment that lets exams through | 9.8% |

So the aim needs the assumption that [showed half of a transaction](third-new-subjects.md). Whole reads come first, and `2-a-registration-waits-only-for-a-known-student` stays a gap.

## Waits that were taken away

A black-box checker first missed the 10 s in three of six runs. One had starved cores. In another, lines went one way round a ring and their sheets the other, and it counted
transactions that edit the same rows as a waiting one. The third, and its network in virtual time, showed the first three of these. On the ring with a chord, seven of ten further runs then passed. In two, beside other tests, one transaction each was late. In one, two corrections were refused as `would_not_show`, which I did not trace.

- Every exam of a course waited behind a catalogue entry that only gave the course its id.
- A return that begins repeats the row's entered values. They counted as written, so no live correction excused them. I saw this once, and have no test of it.
- A transaction that showed was listed again while a late part of it waited.
- A slow line was waited for again as soon as its backlog had been *sent*. It must now have taken it.
- A guest of a page became its follower at each new connection, and then heard of a whole outage.

## Holds and gathered rows

| seed | cause |
|---|---|
| `serial` 4223 | A held transaction that started and ended one claim counted as not having brought it |
| `serial` 50052, 50196 | A parent's only start was held, so for readers a delete here had not covered it |
| `simulate` 303104 | "Takes a key that only a hold keeps" was judged after the same transaction's delete |

The second is one more exception to events that were chosen from all matches. Choosing them anew from the matches that show would end that family, but reads a popular course's whole tally for each hold.

## Open

Time-outs add up: a wave can wait out a slow neighbour, and then another that has failed meanwhile (tangled seed 728, 10.2 s). A deadline for a whole wave would end that, but only
neighbours know who is busy, so under overload it would bring back [the flood of notices](third-slow-or-absent.md).
