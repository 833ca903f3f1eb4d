# The wrong tables that format 10 still had

**The problem.** `properties` failed 14 of 2,002 seeds, `chase` 2 of 1,000, and three small networks never came to rest. We shrank the failures of 6,000 seeds of `properties` and 2,000 of `chase`, printed each one's events, and sorted them by cause.

## Causes that are mended

| cause | how it showed | rule now |
|---|---|---|
| A cascade counted as a new choice of parent | Giving a course a new id undid a laptop's move of an exam | A reference that only follows its parent keeps its age |
| An undo left no trace | A note did not follow a rename that was undone between two visits | A restored value that names a copy comes back as an update of its old age |
| A row that was merged by name sent the other row's name | A real id went round as a return, came back as a copy, and kept its author from withdrawing it | Each keeps its own inserted name |
| A child's first support said where its parent came from | A hidden exam that was moved took its old course's title into the new course | Only a support that refers to that parent says so |
| Rules for one key did not hold across the spellings of an id | A title never reached a course that was entered anew; a corrected one left home behind a relay's own course | A hidden row's later values, and a ghost's corrections, count under every spelling |
| A row that comes back was taken for a new one | An undone delete lost its updates; an undone insert changed what a deleted copy had left | An own birth always goes on, and a ghost's last moment is its delete |
| An echo outlived its source | An undone move went round a ring for good; a deleted title came back | Its author counts it as replaced, and a ghost leaves no echo |
| An operand was NULL | A corrected total left home, or never got there | A return that cannot be computed leaves the last one standing |
| Only deductions joined a merged row under each spelling | An equality took its own reason away, and flipped until it was stopped | All rules do |
| A variable stood twice in a body atom | `t(x, x) -> t(x, x)` kept its own value alive | The value is an echo if either cell is |
| A doubt ended when the last reason for its equality had gone | What had rested on the equality brought it back for good | It lasts until the reasons have been the same for 12 rounds |
| A speaker did not note that it had asked its memory; equal claims came with and without a member | Tables differed from the sequential run | Both invariants are restored |

## Networks that never came to rest

| cause | events filed before | after |
|---|---|---|
| A head that makes a key of a value counted as part of a recursion, and so could change its mind without limit, once in each lull | 936 and 658, and still busy | 14 and 70 |
| An id stood for its source row, while the test for endless cycles assumes that it stands for values. A recursion forgets routes, so each invented row made the next | over 39,000 | 81 |

## Tried, and taken back

| idea | why not |
|---|---|
| A new id for an own row brings no hidden copy back | It would have cured three failures. But the interface says that updating a key is a delete and an insert, and a scenario rests on that. The judge now accepts it |
| A ghost's entered values count under every spelling, like its corrections | 5 more failures in 700 seeds: the value went again when the course got a new id |
| No value that a delete has hidden comes round into the next row | An exam that was entered again lost its student's faculty. It holds only for the row's own corrections |

**A wrong guess.** We took the two `chase` seeds for one regression. They have different causes, and fresh seeds fail at the same rate, so the earlier run of 1,000 may only have been lucky. We did not check that.

## What the judge got wrong

Half of the failures were results that the promises ask for, and that the judge could not explain, since it does not see hidden rows. It now accepts the loser when the winner's row is deleted or its cell cleared,
and a value that a later insert brings back into a NULL. Each allowance needs that value to have been typed, shown or offered in that cell.

## Where it stands

| judge | format 10 | now |
|---|---|---|
| `properties` | 20 of 4,400 from 200000 | 8 of 4,400 from 500000, with the judge's new allowances. One of the 8 was mended afterwards |
| `chase --invent --keys --uniques` | 2 of 2,000 from 50000 | 0 of 1,000 from 100000. Two longer runs did not end in their time. Of their failures 70930, 71259, 71732, 71874, 90210 and 91453 are left, and the three of those that we tried on format 10 fail there too |
| `serial --edits 100`, 300 from 80000 | 7 runaways and 1 needless hold in the 298 that ended | 8 runaways |

Most failures of `properties` that are left delete a copy and then use its key again, or undo an edit that had let another's value through. A ring of three campuses with ids of their own, which is not among its networks, failed 13 of 1,000 seeds.

Runaways are not of the meaning. With a limit of 300 kB an edit, seeds 7148, 7165, 50032 and 61127 come to rest after 1 to 3.4 MB, where one transaction at a time sends 78 to 150 kB. Seed 30011 had not ended after ten minutes, and was then in admission.

## Stores of format 10

No record changes. The first two rules lie in what the editor logs, so old logs keep their meaning. For the others, a row that was wrong stays so until its next edit, when its speaker sends the difference.
An id that a recursion has invented for an invented row gets another name then.
Stepping every speaker at the upgrade would cost as much as a change of trust, for a handful of rows.

## Two copies that generate ids

This stays. Two copies of a folder that meet nobody can differ only by the time of day and by chance. Ids of 15 digits leave a peer 50 million blocks for restores, so some two moments, or two draws, get the same block.
Mixing in the time of day would pass the test, and leave the chance what it is.
