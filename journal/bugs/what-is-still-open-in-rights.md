# What is still open in rights

| what goes wrong | cause | test that is expected to fail |
|---|---|---|
| A laptop with `--where` gets all of a table of parents that refer to each other | [No mapping follows a chain](a-laptop-got-every-student-for-their-mentors.md) | `OtherSchemasOfLaptopsTest` |
| A new mapping sends former values, if its source's clock is ahead, and it and the target lose their disks before it has the edition | [Nobody knows what came first](a-recovery-ran-a-new-mapping-over-the-past.md) | `AddedByAnEditionTest` |
| A laptop's own exam shows its first grade again, and not the campus's, once its own student leaves the rights. A tester who had not written the code found that | A filter that rejects a row takes back the corrections that it had let through | `RowsThatHaveLeftTest` |
| A laptop with `--may-delete` cannot correct the key of a row of which it lacks columns | [It would lose them](a-laptops-new-key-wiped-columns-that-it-lacks.md) | `OtherSchemasOfLaptopsTest` |

`crosswalk-lab rights` found these. None is fixed, and each has a test in `SemesterTest` that is expected to fail.

| seed | what goes wrong | cause |
|---|---|---|
| 700682 | A laptop that may read all exams is sent a remark that was replaced before the laptop was added | It had moved an own exam onto the campus's. When the campus deletes that row, its ghost returns the corrections to the laptop too |
| 44887 | Such a laptop is sent a grade that its campus never shows, of an exam that it had entered and undone | Another peer still showed the exam and regraded it, and the campus's ghost returns that correction |
| 42328 | After a lost disk, a campus holds a student's delete and her successor's insert, which it had shown | Not traced. The campus has moved an exam of hers |
| 700564 | After a lost disk, a campus shows a transaction that passes a number on, which it had held | Not traced |
| 810009 | An edit of a laptop that is limited to law students moves one to another faculty | Not traced |

To send a limited laptop no return of a ghost (`Claimant.sendValues`) should end the first two. That was not tried, since a regrade may need that way to reach an exam which its laptop has renamed offline.

A tester found that `why` on a `--may` laptop names the campus as the origin of a default in a column that is not sent. `RowHistory.add` gives what nobody has entered to the transaction that began the row.
`OtherSchemasOfLaptopsTest.itDoesNotSayThatItsCampusEnteredThatDefault` is expected to fail.

What a dishonest neighbour or holder can still do is in [Checking a neighbour](../checking-a-neighbour.md) and [What no campus can tell](../rights-of-laptops.md#what-no-campus-can-tell).
