# What is still open in rights

| what goes wrong | cause | test that is expected to fail |
|---|---|---|
| A laptop with `--where` gets all of a table of parents that refer to each other | [No mapping follows a chain](a-laptop-got-every-student-for-their-mentors.md) | `OtherSchemasOfLaptopsTest` |
| A new mapping sends former values, if its source's clock is ahead, and it and the target lose their disks before it has the edition | [Nobody knows what came first](a-recovery-ran-a-new-mapping-over-the-past.md) | `AddedByAnEditionTest` |
| A laptop with `--may-delete` cannot correct the key of a row of which it lacks columns | [It would lose them](a-laptops-new-key-wiped-columns-that-it-lacks.md) | `OtherSchemasOfLaptopsTest` |

What a dishonest neighbour or holder can still do is in [Checking a neighbour](../checking-a-neighbour.md) and [What no campus can tell](../rights-of-laptops.md#what-no-campus-can-tell).
