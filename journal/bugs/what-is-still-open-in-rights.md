# What was still open in rights

| what went wrong | cause | now |
|---|---|---|
| A laptop with `--where` got all of a table of parents that refer to each other | [No mapping follows a chain](a-laptop-got-every-student-for-their-mentors.md) | `laptop` refuses, unless `--whole` names the table. A schema cannot tell a tree of units from students with mentors, but the operator can |
| A laptop's own exam showed its first grade again once its own student left the rights | A filter that rejects a row takes back the corrections that it had let through, as when a mark is a draft again | The filters on the way to a limited laptop are rights, and withdraw nothing |
| Seed 700682 of `rights`: a laptop was sent a remark that had been replaced before it was added. Seed 44887: it was sent a late grade of an exam that it had undone | A ghost returns its corrections to each of its homes, and no right is tested for a row that is not there | A ghost repeats to a limited laptop only what it has sent there already |
| Seed 810009: a laptop's undo moved a student out of its rights | Offline, it had typed the faculty that she had, while the campus changed it. Its later value won, and the undo uncovered the campus's | No bug. It was never sent that value, and is judged by what it was sent. The judge now allows just that: an undo of values typed offline, each for one that somebody else typed |
| `why` on a `--may` laptop named the campus as the origin of a default in a column that is not sent | What nobody has entered goes with the transaction that began the row | Such a cell has no source |

Six of 1,000 fresh seeds from 1300000 failed at format 16.

| seed | what happens | now |
|---|---|---|
| 1300854 | A laptop's move of its own exam was refused, and its next move accepted. The campus had the exam twice, and one regrade changed both | The second is refused too, until the row is moved back (`RowsThatHaveLeftTest`) |
| 1300232, 1300902 | A laptop undoes its own value or insert in a row within its rights. That uncovers a NULL outside them, or takes along another's remark on the laptop's entry | No right is passed. The judge does not allow it yet |
| 1300630 | A laptop moves a draft that is one with another entry. Its own entry then shows as final | The laptop refuses the move, if it knows of the other entry (`RowsThatHaveLeftTest`). The campus does not test for it |
| 1300295 | A refused transaction comes to nothing by a new rank, and so leaves the list. The rank is changed back, and it is refused again | The judge takes it for accepted meanwhile |
| 1300186 | A host has moved an exam, which hides it. Its home makes it one with another, and moves it on. It shows again, until any edit of a row under the first key makes `MovedDeletes` take the old delete along | No matter of rights. A delete and a move that have met are not decided again |

Seed 1300827 failed later: a new rank changed a renumbered student's name, and no reader was told. `FormerViews` folded her row again by the former edition, but took the row under her former number from its checkpoint, which the new edition had just made. It now folds all rows on which a view rests.

We had feared that a regrade needs a ghost's return to reach an exam which its laptop has renamed offline. It does not, since an edit is forwarded by its row's birth: `aRegradeReachesAnExamThatItHasRenamedOffline`.

A laptop with `--may-delete` still cannot correct the key of a row of which it lacks columns, since [it would lose them](a-laptops-new-key-wiped-columns-that-it-lacks.md). That is refused.
Seeds 42328 and 700564, in which a lost disk changes the holds, are no matter of rights. Nor is [a new mapping that runs over the past](a-recovery-ran-a-new-mapping-over-the-past.md).

What a dishonest neighbour or holder can still do is in [Checking a neighbour](../checking-a-neighbour.md) and [What no campus can tell](../rights-of-laptops.md#what-no-campus-can-tell).
