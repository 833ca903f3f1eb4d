# What is still open in rights

| what goes wrong | cause | test that is expected to fail |
|---|---|---|
| A laptop with `--where` gets all of a table of parents that refer to each other | [No mapping follows a chain](a-laptop-got-every-student-for-their-mentors.md) | `OtherSchemasOfLaptopsTest` |
| A new mapping sends former values, if its source's clock is ahead, and it and the target lose their disks before it has the edition | [Nobody knows what came first](a-recovery-ran-a-new-mapping-over-the-past.md) | `AddedByAnEditionTest` |
| A laptop's own exam shows its first grade again, and not the campus's, once its own student leaves the rights. A tester who had not written the code found that | A filter that rejects a row takes back the corrections that it had let through | `RowsThatHaveLeftTest` |
| A laptop with `--may-delete` cannot correct the key of a row of which it lacks columns | [It would lose them](a-laptops-new-key-wiped-columns-that-it-lacks.md) | `OtherSchemasOfLaptopsTest` |

Seed 44887 of `crosswalk-lab rights` fails: a laptop that may read all exams is sent a grade which its campus never shows, of an exam that it had entered and undone.
In seed 42328 a third campus shows another row after a lost disk. Neither is traced.

What a dishonest neighbour or holder can still do is in [Checking a neighbour](../checking-a-neighbour.md) and [What no campus can tell](../rights-of-laptops.md#what-no-campus-can-tell).
