# What is still open in rights

| what goes wrong | cause | test that is expected to fail |
|---|---|---|
| A laptop with `--where` gets all of a table of parents that refer to each other | [No mapping follows a chain](a-laptop-got-every-student-for-their-mentors.md) | `OtherSchemasOfLaptopsTest` |
| A new mapping sends former values, if its source's clock is ahead, and it and a neighbour lose their disks before it has the edition | [Nobody knows what came first](a-recovery-ran-a-new-mapping-over-the-past.md) | `AddedByAnEditionTest` |
| A spare bundle that has been moved away lets in somebody who was removed after it was made | It cannot know that the peer has gone on without it | `UserCommandTest` |
| A person's undo changes a row outside her rights, into which a laptop has moved the one that she had corrected | [Its check cannot find that row](rights-lost-sight-of-a-row-with-a-new-key.md) | `RowsThatHaveLeftTest` |
| A laptop takes a grade for its own exam, which the campus has given to a student outside its rights, and the campus refuses it | It is told only of a row's own conditions | `RowsThatHaveLeftTest` |
| A laptop with `--may-delete` cannot correct the key of a row of which it lacks columns | [It would lose them](a-laptops-new-key-wiped-columns-that-it-lacks.md) | `OtherSchemasOfLaptopsTest` |

What a dishonest neighbour or holder can still do is in [Checking a neighbour](../checking-a-neighbour.md) and [What no campus can tell](../rights-of-laptops.md#what-no-campus-can-tell).
