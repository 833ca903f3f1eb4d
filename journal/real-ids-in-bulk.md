# Real ids in bulk

**Problem.** A campus resolved 2,509 placeholders a second where 5,000 are asked for, and live edits waited up to 46 s. A real id changes one binding, and all rows that mention the
placeholder with it. A profile of the campus that resolves (12 peers, a million rows, 90,000 cells) showed two costs:

| share of its engine | |
|---|---|
| trials of those rows: in a turn, broken off, and then on a branch until no live edit outdates it | 35 to 45% |
| the parents' own rows, once for each try | 15% |
| the children's speakers | 20% |

Even transactions of 1,500 cells counted as too large for a turn.

## The step

| option | outcome |
|---|---|
| Let `LargeStep` prepare an own transaction too | Not built. It needs the pending write in the store, and so a stamp, which later transactions overtake |
| A study's draft: all ids must be new, differ, and stand in no `CHECK` | It gave 5,165 a second with two more patches. It never applied to a withdrawal, a neighbour's id or the surrogate week, and tried all holds again |
| Store the id as one change, which SQLite applies by `UPDATE` | Not built. Streams, history and connectors all read the rows of a step |
| **Decide row by row, and draft the plain ones by putting the new values in** (`Rebinding`) | Chosen. It is one rule for ids that come, go or merge, whoever gives them |

The draft reads only rows that show, so it needs no stamp, and another step only takes its own rows out of it. The transaction is run twice: once to learn what its placeholders will stand for, and once when
the draft is done. Up to 4,096 rows are drafted in the first run. Rows whose values stay, as when another table has the same number as an id, are not read at all.

A row is not plain if it has several parts, has rivals for the cell, would break a rule by itself, or could meet a row of another spelling. Those go into the ordinary trial. If a plain row would lose or change its parent,
or a neighbour's wave has any fault, the draft is dropped and the long way decides. So there is still one rule for holds.

With assertions on, `LeftOutRows` tries all rows that were left out, and compares. Any limits but the usual ones take the new way from two rows on, so half of the simulator's seeds do.
All 1,211 scenarios and 120 seeds of `shapes` were also played with that threshold, and none failed anew.

**A wrong guess.** That two plain rows cannot have one address, since their values trade one for one. `RealIdsInBulkTest` found two within 60 seeds: they changed in one column, and were spelled apart in another. The draft then miscounted its changes.

## The speakers

The study skipped all children of tables that only join by the id, on the guess that a parent which is entered again changes nothing in what they say. **That guess is wrong.** With `count --resolve` on 24 peers, about two in five of the exams
that an entered course or student woke did say something: the entry is a second support, which they pass on. That can wake the exams at the next campus too.

A *fill* is different, since placeholders travel as they are spelled. We read each use of a resolved value in a remote speaker. Apart from comparing ids, there are these:

| a speaker | so |
|---|---|
| tells a neighbour what a placeholder stands for, or makes a guard's tag of it | it is listed as *seeing* that id, and is still run |
| weighs a placeholder against a rival, compares two moments, or passes an erasure on | the same |
| computes with the id, tests it, or joins it with anything but that table's ids; or the peer has a recursion or a limited laptop | no fill of that table is spared (`IdColumns`) |
| meets rows that have the real value already, or another placeholder that is offered it | that fill is not spared (`Renamings`) |

A speaker that was spared is not listed under the real id. So an item that comes under it later wakes the placeholder's readers too.

One course with one section and 10,000 exams with ids, at a campus with a laptop. These are one run's gets and scans for each exam, and the longest turn on a busy machine:

| | before | now |
|---|---|---|
| the campus fills the course's id; undoes it | 15, 0.3 s; 22, 0.1 s | 0, 0.04 s; 0, 0.02 s |
| it fills the section's | 24, 0.4 s; 26, 0.2 s | 11, 0.5 s; 9, 0.07 s |
| the laptop fills the section's | 46, 2.1 s; 47, 1.0 s | 5, 0.3 s; 4, 0.2 s |
| the laptop enters the section again | 70, 1.8 s; 66, 1.6 s | 13, 0.8 s; 16, 0.7 s |

That column includes the day's other work on readers and scans. Sparing alone, in `count --surrogate --peers 14 --rows 150000 --seconds 30 --rate 300`: fills ran 1,950 speakers of exams in place of 5,170, and a row allocated 4.5% less.
With small courses it costs instead: 0.7 more puts for a row, of 23, for listing the exams that go to a laptop.

**Sparing the local speakers lost** (branch `wip/fills-spare-local-speakers`). Each new exam compares its name with the moment before its transaction, to choose its id. So all counted as seeing, which cost three listings for each and spared none.
It would be sound to spare them for any fill but one of that very transaction.

## On real peers

`week --peers 12 --rows 600000 --seed 7 --rate 100 --seconds 15 --resolve 60000`. This is **one pair**, side by side on eight cores of a machine with a load of 110, so each resolving campus had 40% of a core or less. No row differed.
The second line has all of the day's changes.

| | cells a second | the peers' processor time | slowest acknowledgement | slowest live edit |
|---|---|---|---|---|
| before | 2,034 | 107 s | 3.3 s | 12.0 s |
| now | 3,171 | 87 s | 1.4 s | **18.3 s** |

So neither must is shown, and live edits were worse. A transaction of 1,500 cells now fits into a turn, and its client sends the next at once. Each turn then has one commit and its speakers, and took 120 ms of a core, or 450 ms there.
A live wave needs many turns of the two campuses that resolve. Nothing starves: in virtual time, with both resolving at full speed, no wave took over 17 ticks.
Letting the next such transaction wait for the last one's speakers would shorten the turns. That is done only above 4,096 rows, since a transaction must be run once to learn that it is such a one.

One run of the new code with a hub killed (`--rows 300000 --seed 21 --seconds 20 --resolve 40000 --kill-hub`, at a load of 37) resolved 3,729 a second, with live edits within 6.6 s and no wrong row.

`count --peers 12 --rows 200000 --seed 7 --resolve 100000` shows the draft by itself, without live edits to outdate anything. For a student's cell the gets fell from 7.1 to 3.4, and the time from 136 to 116 µs. For a course's, where most have few exams, from 5.0 to 3.4, and from 181 to 168 µs.

## What stands in the way

- **An entered parent still runs all its children's speakers**, and the origin's later transactions are sealed after them. At 60 to 100 µs each, one transaction of over 100,000 cells holds live edits up for 10 s.
  To end that, a gathered parent must speak for itself, or children must read the first of the inserts that agree, as they do of a name. Both change the meaning.
- A section's id still runs the local speakers of its exams, if those have ids. With some thousands, an own transaction then goes to a branch, and a neighbour's takes one long turn.
- On a branch, as for 2,048 edits or more, the rows are drafted too. But a live edit of one of them still makes it begin again.
- 50,000 a second need the id as one change in the step.
