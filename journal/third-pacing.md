# Pacing: what speculation costs on a cycle

**Problem.** A peer answers late input by rewriting the whole later timeline of a row, although the answer to its first change is still to come round the cycle, and will rewrite the rest again.
The tables end right, but the cost can explode. In one of the prototype's seeds four waves rewrote one transaction: 8,771 changes, of which 349 stood. `serial` calls a run a *runaway* if it sends over 20 kB for each edit.

## What is built

- A peer counts a *lap* when a chain that has twice changed what was said makes it rewrite too. After eight laps of one wave, that wave is *paced*: its speakers stop at their first difference beyond the *horizon*,
  which is the earliest tau of any paced work at the peers that have some. Other waves join after five laps.
- A peer that has lately sent ordinary work lets a wave go on for [up to 24 laps](what-wakes-a-course.md).
- A speaker that the horizon has stopped stays behind it for every wave, but for that wave's own transaction.
- The speakers of a recursion through other peers are not paced. They send their losses first, and their gains after a *lull* of 250 ms to 4 s.

## The prototype's options

| option | outcome |
|---|---|
| A damper: wait up to 400 ms after two rewrites | 9 runaways in 500 seeds. Commit b989e272 |
| One batch outstanding, the oldest wave first | Still ran away |
| Pace every chain of two rewrites | No runaway in 150 seeds, but it stopped 300 healthy peers: any long path has such chains, and all of them waited for one horizon |
| Eight laps to start and five to join | 1 in 150. Grading week reaches five laps, and paces nothing |
| For a recursion: waiting by depth alone; losses first; also a lull | Not ended in 20 s; 253 kB; 49 kB |

## Can one local rule replace both?

The horizon needs announcements, a lease, and an exception to the window of a backlog. So a rule without any of those was tried. Each peer keeps a *front*, which falls back to the earliest transaction that a chain rewrites there.
Work beyond it waits. After 100 ms without such a rewrite the front moves to the next waiting transaction, and its stride doubles.

These are means over 56 hard seeds: the 48 dearest of 500 from 100000, and eight that were known. Runs were cut off at 8,000 kB. The trials were a patch on commit 6006efab, and were not kept.

| rule | kB sent | changes sent | runs that were cut off |
|---|---|---|---|
| none | 1,791 | 5,300 | 7 |
| the local front, after three laps | 1,871 | 4,800 | 7 |
| **the horizon** | 954 | 3,800 | 0 |

The front was no better than nothing. The likely reason is that a peer cannot tell a finished round from a slow one, and that the peers' fronts move apart, so each pulls the others back. A front by hops and not by transactions had cut
off one of 29 seeds when that trial was stopped. Neither was tried on a recursion. **So both cures stay.** Only peers with paced work pass floors on or wait for them, and a floor lapses in 2.5 s, so no peer that is away holds anybody up.

## Starting sooner

Means over the 24 dearest seeds and the eight known ones:

| rule | kB sent | of those in messages | the dearest |
|---|---|---|---|
| eight laps, and five to join | 1,420 | 596 | 6,428 |
| a deep rewrite counts up to three laps | 1,239 | 512 | 5,132 |
| one lap to join | 1,294 | 466 | 6,005 |
| three laps, one to join, and three rewrites for a repair | 1,034 | 378 | 3,921 |
| **a stopped speaker stays stopped for all waves** | 1,268 | 482 | 4,977 |

The three in the middle would pace grading week, or let one runaway draw its ordinary work in. The last touches only the rows of a runaway.

## A wrong guess: that runaways are rewrites

Over half of their bytes are not changes at all. A speculative change that is stuck on a link gets a notice. A wave's whole list of notices is published again whenever one of them changes, and goes to every peer that follows its origin.
In seed 100360, 19 stuck waves were published 156 times: 296 kB that became 3,288 kB on the links, beside 539 kB of messages. 71% of what was published only repeated or shortened the list before it.
No rule for pacing reaches that.

## Where it stands

Of 400 fresh seeds from 200000, with 100 edits each, four ran away. Of the 382 that passed every judge, the median sent 59 kB and the 99th percentile 1,200 kB, and together they sent 3.5 times as much as their serial runs. The goal was none in 10,000.
Of the prototype's eight known seeds, 30011, 7165, 7148 and 61127 ran away in the last run. Any change of timing gives a seed another run, so the other four are not thereby mended.
