# The third core's repair sends only differences

## The problem
A peer with a lost or old disk gets its log back, is sent its neighbours' timelines again, and computes all the rest anew. What it then says must replace what its earlier life had said,
without a flicker at its neighbours, and without keeping them from their other work.

The prototype made the life part of each event's source. The recovered peer sent everything again, new and old statements lay side by side at each neighbour, a repeated event showed when its old *twin* did,
and a last message swept the old ones away. No large recovery had been measured. Its holes, by its own pages, were these:

| hole | its cure in the prototype |
|---|---|
| a row whose end waits shows early, since timelines do not say which wave rewrote them | neighbours keep an open wave's rewrites, and the peer runs those waves again at the end |
| three relays lose their disks, and "supplied" comes too early | they count rounds |
| rows sent outside the repair and out of order failed 8 of 48 tangled seeds | the peer says nothing until it has gathered all |
| twins of counted claims are not found | open |

The first three cures stay.

## The measurement
Three real processes on three shared cores. The middle one has 200,000 exams of its own and 100,000 of one neighbour's, and sends all to the other. It loses its disk, while the two neighbours exchange a row every 200 ms.
Each column is one run, on a busy machine, and the second shared its cores with a simulation.

| | everything again | differences |
|---|---|---|
| ready after | 45 s | 56 s |
| a new edit of its shows at the neighbour after | 69 s | 57 s |
| slowest row between the neighbours | **12.4 s** | 3.0 s |
| live heap of the receiving neighbour (21 to 25 MB before) | **476 MB**, in a heap of 1.4 GB | 63 MB |
| live heap of the recovering peer | 47 MB | 26 MB |

**The wrong guess** was that the recovering peer is the one in trouble, since it kept all its speakers in the heap and ends in one turn. That cost 25 MB and 2 s. The harm was at the neighbour:
a repair is one wave, so it showed 300,000 starts and 300,000 retractions in one step, to find that nothing had changed.

## Options
Only the last was built.

1. **Show a repair in pieces within its turn.** That bounds the heap, and not the turn.
2. **Show repeated events early.** A later wave then no longer needs the repair, and its delete would end the new statement while the old one still shows.
3. **Relabel a statement whose twin is equal.** That leaves counted claims, which are as many as the exams.
4. **Subtract at the receiver**, in a scratch area. Everything still crosses the link, and a repair that gets stuck still has a notice for every row.
5. **Subtract at the sender.** Each neighbour lists hashes of what it has from the peer, at nine bytes for each. The peer strikes off what it says again, sends the rest, and at the end returns what is left of the list.

The fifth takes mechanisms away. Events name no life, there are no twins, and so none of counted claims. It rests on one invariant: *the neighbour has what this life has said, plus the leftovers*. Any split between striking off
and sending keeps that, so it works as a filter on a stream, also between peers that recover together. Two things made it look impossible at first. A stored event lacks the head and subject that a retraction needs on the wire, so leftovers go back as hashes, and the
neighbour finds them. And only the receiver can open a sealed address, so the hash takes the address's tag.

Speakers are now dropped while the peer gathers, and then run by walking the rows, 256 at a time. It takes no messages during the walk, or a speaker would say the end of its timeline before the beginning.

## What the change uncovered
While a neighbour's timelines are being sent again, a change of a row that the walk has yet to reach was not sent, since the walk would bring it. But then it left no entry, so its wave was sealed with nothing stuck, and showed in part further on
(`faults --tangled`, seed 5 at the time). The prototype hid this by doing a small resend in one turn. Such a change now goes as a message that is not applied, and keeps its wave open. `RepairTest` has the case.

## Rewrites that arrive in a repair
A late wave changes what was said at later transactions' times. If it passes through a recovering peer, those changes reach the next peer with the repair, and showed before the wave did (the prototype's tangled seed 720, and `LateEditInARepairTest`).
The prototype's plan was that the peer sends its neighbours its rewrites too. With differences there is a cheaper sign: a difference at the time of a *settled* transaction, or a leftover, can only come from such a wave or from a loss.
So a message with one names the open waves that may have caused it, the repair waits for those, and so does all that it causes further on. That is more than it needs, and costs a wait only when a late edit has crossed a recovery.
The first test of this passed without the cure, because a correction lives on in its ghost. It takes a row that a later transaction has let through.

## Under faults
`crosswalk-lab faults --virtual 12 --seed S --peers 6 --seconds 40`, on three successive builds with this repair: 70 of 72 seeds passed with `--tangled`, and 58 of 60 without. None lost anything.
Any change of timing gives a seed another run, so the numbers name cases only for those builds.

| seed | what happened | cause |
|---|---|---|
| 720, plain | sheets that had shown vanished for 53 ms | An origin's waiting waves were freed in two steps. In between a course stood twice under its code, so later transactions were held |
| 728, tangled | a sheet showed at a neighbour after 10.2 s | Its origin could not seal, though it had its deposits. That two time-outs added up is inferred from the faults |
| 1005, plain | 10.7 s | It looks the same, and was not traced |
| 713, tangled | 10.4 s | It was held for a dead third campus. Not traced |

## Open
- The recovering peer still checks all its constraints in one turn: 2 s for 300,000 rows. It answers 503 until then anyway.
- A repair that really changes much, as after the loss of many transactions, is still one step at each neighbour.
- A peer that restarts while it passes a repair on forgets which waves that waits for.
- A repair is not done until every neighbour has answered its last message. If one leaves just then, the waves that went into the repair stay stuck until it returns.
- The bound on rounds among peers that recover together is argued, and not proved.

## The largest campus
`week --rate 300 --seconds 480 --lose-disk` ran once, on the 12 peers and 9.9 million rows that [a laptop's two million edits](third-backlogs.md) had left. The cores were crowded.
It was ready 645 s after it answered, and its process had up to 1.9 GB, with a heap of at most 2 GB. It had 1.57 million rows. Its held transactions took some four minutes more to show.

**The run was void.** It lacked `--audit`, so what came with the first read counted as never shown. And the check found 1,080 differences in 10.5 million rows. Those that it listed are older editions of the catalogue.
The driver had gone on editing that at the wiped campus, and its retries were committed in another order. A small campus that was kept waiting for two minutes gave 792 such differences with a clean audit,
and its history had all 170 editions. The driver now sends the edits of one entry in their order.

| phase | about | seen in samples |
|---|---|---|
| gathering | 6 minutes | Both ends spent 40% of their time in syncs, one for each slice. A recovery that is cut short begins anew, so most are needless |
| speaking | 3.5 minutes | A fifth is striking off hashes, which are read at random. A tenth is listing the open waves again for each message |
| the last turn | 1 minute | It runs all edits again that came meanwhile, from the heap. The process grew from 0.7 GB here |

Two minutes would need that each row costs 60 µs in all, which is less than one step of its speaker takes today.

A recovering peer no longer syncs what it would be sent again. With that, on 12 peers with 11 million rows and six crowded cores, a campus of 2 million rows served again after 390 s and, in a second run, 394 s.
The checks found 0 differences in 11.4 and 11.8 million rows. The network was another, so the gain of that change alone is not known; in a sample of the gathering, syncs took 4%.
Both runs were still void by their timings: they lacked `--audit`, which reads all tables every 30 s.
