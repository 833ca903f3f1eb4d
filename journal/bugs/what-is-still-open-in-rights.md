# What was still open in rights

| what went wrong | cause | now |
|---|---|---|
| A laptop with `--where` got all of a table of parents that refer to each other | [No mapping follows a chain](a-laptop-got-every-student-for-their-mentors.md) | `laptop` refuses, unless `--whole` names the table. A schema cannot tell a tree of units from students with mentors, but the operator can |
| A laptop's own exam showed its first grade again once its own student left the rights | A filter that rejects a row takes back the corrections that it had let through, as when a mark is a draft again | The filters on the way to a limited laptop are rights, and withdraw nothing |
| Seed 700682 of `rights`: a laptop was sent a remark that had been replaced before it was added. Seed 44887: it was sent a late grade of an exam that it had undone | A ghost returns its corrections to each of its homes, and no right is tested for a row that is not there | A ghost repeats to a limited laptop only what it has sent there already |
| Seed 810009: a laptop's undo moved a student out of its rights | Offline, it had typed the faculty that she had, while the campus changed it. Its later value won, and the undo uncovered the campus's | No bug. It was never sent that value, and is judged by what it was sent. The judge now allows just that: an undo of values typed offline, each for one that somebody else typed |
| `why` on a `--may` laptop named the campus as the origin of a default in a column that is not sent | What nobody has entered goes with the transaction that began the row | Such a cell has no source |

We had feared that a regrade needs a ghost's return to reach an exam which its laptop has renamed offline. It does not, since an edit is forwarded by its row's birth: `aRegradeReachesAnExamThatItHasRenamedOffline`.

A laptop with `--may-delete` still cannot correct the key of a row of which it lacks columns, since [it would lose them](a-laptops-new-key-wiped-columns-that-it-lacks.md). That is refused.
Seeds 42328 and 700564, in which a lost disk changes the holds, are no matter of rights. Nor is [a new mapping that runs over the past](a-recovery-ran-a-new-mapping-over-the-past.md).

What a dishonest neighbour or holder can still do is in [Checking a neighbour](../checking-a-neighbour.md) and [What no campus can tell](../rights-of-laptops.md#what-no-campus-can-tell).
