# What a change leaves to other waves

## The problem
A sender speaks as if all that it knows had arrived. It leaves out the values that its neighbour has by a shorter route, and it ends one support knowing that another stays. Readers lack the events of hidden waves, and the parts that are stuck.
So a wave that was whole by itself could show a row without values, an older grade, or no row.

**Invariant.** A wave shows only with the waves that it has left something to.

Testers found the first case on real peers. `CorrectionsUnderFaultsTest` was written for the rest: each peer enters rising marks in a column of its own, so a read can be judged with no model of the mappings.
It and `crosswalk-lab term` found the others. All but one need two routes and the end of a visit, which no judge had played under faults.

| what showed | cause | cure | found by |
|---|---|---|---|
| Home went back from a regrade to the old grade, and lost an exam | The regrade had come by one route, and counted as arrived for good. Then that route ended | A `Setback`: the end waits while the regrade is stuck and may come here | `2-an-ended-visit-takes-back-no-regrade-while-a-campus-is-away` |
| A sheet showed without its regrade | The same, if the end came first | The sheet has the setback, and waits for itself | `2-a-regrade-that-crosses-the-end-of-a-visit-waits-for-its-other-route` |
| One of two corrections was missing | A later start of its statement had been taken back by a hidden wave, and still covered it | `HiddenContext` | the new judge, 1 of 150 seeds |
| An exam showed without values | Its short route ended. The long one had never brought them, and was to end by an earlier wave that waited | `HiddenContext` if that end has come, and `StaleRows` if it is stuck | the new judge, seeds 1041, 1107 and 1115 of 150 |
| The same, or an older name | The long route came first, or lacked a later update | The same two | `term`, seeds 213, 256 and 392 |
| A laptop held exams that it had shown | Their course's last exam went, and the wave that brought it back was hidden. The exams were the later writers, and so were blamed | The end is held (`Blame.wasBackFor`), and a retracted start needs the next one | `term`, seeds 289 and 290 |
| Only a new exam had its course's new title | It carried a value of the peer's own update, whose echo was hidden. Or a mapping within the peer made it, for an own edit, of a hidden title | It needs the echo, or shows with the title | `TitleAmidFanOutTest` |

The `term` seeds are of `--rate 20 --seconds 30 --without RENUMBER`. Any change of timing gives a seed another story, so each cause was traced, and sweeps were run on fresh seeds.

## Options for the first

| option | result |
|---|---|
| A removal that has left a copy waits for any earlier stuck wave of its origin that may rewrite its table (d123cdad) | It cured one seed of `faults`. But it scans all stuck waves, knows only one origin, and named a connected peer in seed 740127. Taken out, since a setback covers its scenario |
| **The wave notes whose values it takes away, and looks only at that one's notices** | Kept. It costs nothing unless the row has a value of an unsettled transaction |
| Deny the hidden transaction's excuses in that table | A denial counts for one link. An echo by another excused the edit again |
| Let the end need an unsealed correction of another origin | Not built: a campus that crashes before its seal would hold up the ends of visits |

Wrong guesses:

- I took every older value for a fall-back, and an undo then waited for a copy further on. An older value that has come the same way is an undo.
- I took a rider for a stuck change, and a wait named two connected peers.
- I let a change that follows the stuck one on its link be judged by its own notices. Nobody judges those of an own wave, so home still went back (`term`, seed 350).
- I let a wave that carries an own update wait for that update's seal. A laptop may never hear of its own seal without an echo, so the wave waited for good, in about one seed of `serial --changes 6` in 300. It now waits only for an echo of which something has come.

## What it costs
Grading week in virtual time, with 24 peers, 10,000 rows and 200 edits a second for 20 s. Two campuses are offline, and a hub is killed half way. Each figure is one run on a crowded machine, and no audit found a breach.

| build | held with nothing missing, seeds 1 and 2 | processor time |
|---|---|---|
| ddbad5c7 | 19.7%, 12.4% | 15.1 s, 8.2 s |
| with the scan (e7fa0a17) | the same | 15.5 s, 7.4 s |
| with all of this page | the same | 13.9 s, 8.5 s |

One run on real processes at 3a612c74, `week --peers 30 --rows 10000 --rate 50 --seconds 30 --offline 5 --kill-hub --audit`, had no finding, and held 5.7% with nothing missing.
These runs show that the new waits stay out of grading week's way, and not what they cost where visits end all the time.

| `faults --virtual --offices --peers 6`, fresh seeds | failed |
|---|---|
| `--rate 1` from 810000, 820000 and 850000, on three builds | 1 of 60 (the rider above), 0 of 100, 0 of 60 |
| the usual rate, from 850100 | 0 of 24 |
| `--rate 2 --at-once 3` from 830000 | 1 of 100, which is open |

A seed at the usual rate takes several times as long as one with `--rate 1`, where the offices work just as much.

## Open

A correction that crosses the end of a visit, and a grade that goes back when that end is held, have [a page of their own](ends-of-visits.md).

| what shows | cause | what would cure it |
|---|---|---|
| A recovered peer hides a wave that it had shown (`faults --virtual 1 --offices --peers 6 --rate 2 --at-once 3 --seed 830006`, at 36fcd570) | The wave was its laptop's, and it had sealed and shown that while offline, so no note had left. It now waits 20 s for such a wave before its first read, which is enough for that seed. After that it lists the wave, and names the absent peer (`2-what-only-a-lost-disk-had-shown-*`). It used to name two connected ones | Only [staying at 503](third-first-read.md) for every older wave |
| An exam gives its course other credits at an absent campus (`WaitingTest`) | See [the trials](bugs/stuck-exam-changes-its-course.md). A sender can vouch only for the exams that it has seen. A tag of the value would let a reader compare, but a value of so few is found by trying them, against promise 1 | Waiting at every peer that has had the course, which held 31% for nothing |
| A peer that has had nothing of an origin does not list a large outage (`OpenWaitsTest`) | See [the options](what-a-wait-may-be.md). A sample of the notices would do only for mappings without guards | Flood each stuck subject's tag once, with its origin and head, and let a peer with an open guard ask for the page. It needs measuring among 300 peers |
| A laptop keeps a late echo of an undone transaction hidden (`serial --only 5592 --edits 60 --changes 6`) | The echo needs the undo, which is never sealed. Probably that has sent no message, and so the campus never hears that it was launched | A laptop could say how far it has launched without a message |
| A wait names a peer that has just come back, while the origin recovers its disk (`faults --peers 6 --seconds 60 --rate 4 --tangled --seed 41`, once, on an overloaded machine) | Not traced | |
