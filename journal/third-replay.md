# Replay: the sequential result in any order of arrival

**Problem.** The meaning says what the tables are if transactions run one at a time, in the order of their stamps. They arrive in any order, a laptop's days late. The second core
repaired each kind of lateness by a rule of its own, and 109 of its 208 bugs came from such rules.

## Options

The first three rows are the prototype's findings.

| option | outcome |
|---|---|
| Rules without memory, derived again from the rows | Cheaper for each row, and it carried the peak load. It passed fewer scenarios, and its rules for echoes lost rows in silence. Commit 43ab97c0 |
| The same machinery with a plain meaning | 46 µs and 415 bytes written for a derived row, but it lacks what the promises need. Commit 2f8cd2bb |
| **Two pure step functions, and timelines** | About 100 µs and 1,000 bytes. A new rule of the meaning needs no new machinery |

A row is a checkpoint and its events. A speaker's timeline of sayings is stored, and so is each slot that it has read. When a slot changes at some tau, the speaker is stepped again from there, and the
difference is sent. A retraction that comes before its event waits for it, so changes commute. `ReplayTest` applies one log in random orders, slices and horizons, and compares the sums of what is sent.

## What can still go wrong

Replay trusts the meaning in two things. Both have failed, each in one of 2,000 seeds of `simulate`, and with no fault in the run.

| assumption | how it failed | how it was found |
|---|---|---|
| `looksLike` tells apart all that a speaker can | The rule for placeholder parents read a column that no mapping reads, so a real value in it woke nobody | With `looksLike` always false the case passed. Printing each step that said something new without news gave the column |
| A step with nothing changed changes nothing | A speaker skipped its search for a fixed point while it remembered no return, and then said otherwise in the next transaction | Stepping every speaker once more, as if in the next transaction, and printing differences |

Those two switches take five lines each in `Row` and `Rerun`, and are the first thing to try when a run differs from the sequential one.

## What history costs

Nothing is ever dropped. These are the stored bytes for each of 218,397 visible rows after loading grading week on 300 peers (`count --peers 300 --rows 100000 --seed 9`), before compression.

| record | bytes | it grows with | why it stays |
|---|---|---|---|
| rows, with their events and ghosts | 112 | each event. A deleted row keeps all of its own | late input is folded into them, and a late correction needs the ghost |
| sayings | 66 | each change of what a row gives to others, written whole | a rewrite is the difference from them, and a lost disk is filled from them |
| readers | 29 | each slot that a speaker has ever read: 2.2 to 2.5 of a derived row's 7.5 puts | a late change of the slot must wake it |
| index entries | 12 | each value that a row has ever had in an indexed column | a step in the past must find the row |
| tallies | 4 | each match of a gathered claim that comes or goes | the count is needed at any tau |
| all the rest | 159 | mostly the log and its two deposits | |

One more update of a row that reaches three other peers writes 4.5 kB in all, of which its events and sayings stay. All five kinds could be cut off below a tau before which nothing can come any more.
No peer knows such a tau, because a laptop may be away for a term, and learning it would take the agreement of all origins that reach the peer. That was not built.

## Flat costs

`crosswalk-lab flat` runs each case at two sizes, and compares the store's operations and the bytes of one edit. These are the worse of the two ratios, at 100,000 against 1,000. The ring has a peer that invents its keys.

| case | ratio |
|---|---|
| an update of one row; with a neighbour away; waiting for one | 1.0, 1.0, 1.1 |
| each of those when the neighbour returns | 1.8 |
| an exam of one course, and its delete | 1.5, 1.6 |
| the same with a gathered course | 1.4, 1.7 |
| a standing hold, and lifting it | 1.7, 1.3 |

The other cases that are flat were run at 10,000, and gave 1.0 to 1.6. What grows is the depth of the tallies' trees, and the misses of the cache. An update of a column that no child reads used to pass the keys of all 10,000 children. The list of readers is sorted by table, so the scan now skips them.

A join takes a guard first, then an atom with a whole key, and then one with a whole UNIQUE rule. Without that last rank, a UNIQUE column that was named last lost to a shared year, and every match read all rows of the year.

Three cases are not flat. Their tests are expected to fail.

| case | cause | what a cure needs |
|---|---|---|
| Input that is older than a row's history: 26 µs for each later update | The row is folded, and its speaker stepped, up to the present | Stopping where the new state meets the old. Mostly it never does, since the late value stays in the state as a loser |
| A parent comes and goes after all its children have gone: about 0.1 ms for each of those, in slices | Each ghost reads its parent as it is now, for corrections that were undone, and the binding of its id | Ghosts without corrections must read only the past, and an entry of a reader must say until when it holds |
| Each exam of a gathered course is updated by a transaction of its own | Each is a claim of its own, and a row's state has all its claims | A rule of the meaning by which equal updates are one claim |

**A wrong guess.** The random deletes of a course's exams seemed to cost five times as much at the end. That was the last delete alone, which ends the course, averaged over the last thousand.
