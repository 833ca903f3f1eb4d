# Why a large outage fed on itself

## The problem
300 peers ran on three machines at 5,000 edits a second, which fills their 24 cores. One machine was cut off for 15 s, and later another lost its power. It took 600 s to drain, and nearly all of the engines' time went to notices.
In another run, with no fault but a burst of load, the largest campus's transactions stood still for a minute.

## A model
The simulator's turns take no time, so it showed neither. A throwaway patch gave each turn a length, counted from its reads, writes and notices, and stretched by how many turns shared the cores.
The figures are of 100 engines on six such cores, at 600 edits a second. A third is cut off from second 5 to 20, another third has no power from 35 to 50, and the load ends at 55.
Each line is one run and adds to the one above. Any change of timing gives another run, and other work went in between them, so they are weak evidence of what each change gains by itself. Time was read every 10 s.

| build | drained by | published | notices judged | sections of late answers | engines' processor time |
|---|---|---|---|---|---|
| before | 225 s | 4.5 MB | 9.8 million | 529,000 | 75 s |
| refinements are gathered; guards are ruled out in the heap | 165 s | 2.6 MB | 5.8 million | 89,000 | 53 s |
| those who only asked are told seldom | 235 s, and 35 holds stayed | 4.9 MB | 10.5 million | 178,000 | 74 s |
| the ends of riders are gathered; being busy lingers | 165 s, and 8 holds stayed | 2.1 MB | 4.3 million | 27,000 | 45 s |
| **closings never wait; a backlog keeps its pace in long turns** | 135 s | 2.1 MB | 3.7 million | under 1,000 | 42 s |

On the three machines, the second line alone drained in 260 s, from a cold start.

## The causes
- **Each answer to a stuck message had its whole wave stored and judged again by every follower.** That came once from the origin and once from the addressee, who takes a slow origin for an absent one.
  Old notices stay true, so such news can wait. It now waits in proportion to all that is stuck: up to a second while peers are calm, and up to a minute while they are busy (`Refinements`).
- **A sheet was published again for each stuck insert that it rode on.** That is the likely cause of the third line, in which megabytes were published while hardly a message moved.
- **A backlog went at about one message a turn.** Its pace could make up for only 30 ms. A test with turns of 200 ms found that, by being slow.
- **Requests for pages try every link of a partition**, and each peer on their way becomes a follower. With 300 engines a notice was stored 43 times in the first outage, and 80 times in the second.
- **Every notice cost two reads for its guard.** A filter of 64 kB now rules out nearly all.

## The stall after a burst
It had nothing to do with notices. Late sheets went eight laps round a cycle, with a few changes each, and were [paced](third-pacing.md). One such wave then took 25 s with idle cores, one hop at a time, and all later seals of its origin waited.
The same run without pacing had drained by second 55 instead of 75, and sent about as many changes. So laps are now free until they have cost as much as the peer's ordinary work, up to 5,000 changes.
A run with that rule paced nothing. On 90 seeds of `serial` it sent 14.7 MB, against 14.8.

## Wrong guesses and mistakes
- I took the stall for a decision that is quadratic in the waves that wait, and then for the catalogue.
- My first change postponed the closing of a wave too, since its last entry still counted. A crash of the writer then left it stuck for good.
  I blamed lost requests twice before I looked at the writer's own page. One of those faults has a test (`PageRequestsTest`). The other, a teller that loses a page in a power cut, was only found by reading.

## Not built
| option | why not |
|---|---|
| Judge a wave only when something here needs it | To tell the follower later does the same, and also saves sending and storing |
| A limit on a request's detours | A dead hub with thirty links takes thirty, so a seal would never come |
| Following by a lease | Its renewal needs a clock, or a farewell that cascades |
| The peer at the broken link spreads late answers | It cannot know which tokens the page has |

## Open
- Every follower of an origin still stores and judges each of its notices at least once, and judges them again after a start. In the second line, notices were a third of the engines' time.
- Nobody ever stops following an origin, and nothing holds back an origin whose changes are stuck.
- While peers stay busy, a wave that is still stuck elsewhere can stay held for a minute after its part has come, and for several if its origin is away.
