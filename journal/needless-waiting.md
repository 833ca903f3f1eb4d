# What waits during an outage although it lacks nothing

`OutageTest.littleIsHeldThatLacksNothing` takes three of 24 campuses away and counts the deliveries that are held although no part of them
has to pass those three. It allows 10%, and 25.7% were held. Most of them are only after another transaction. A sheet has many edits, and one
edit without an excuse holds it, so removing one cause mostly uncovers the next.

| Change | Held | Kept? |
| --- | --- | --- |
| None | 25.7% | |
| An end that is only for a row's gathered parents is no effect on the row: a new name does not end an enrolment | 24.1% | Yes |
| Also ignore every stuck derivation of an older entry. This bounds what looking up the subject's old rows could gain | 23.6% | No |
| Also let an edit that has come to any table stand for what it may let through in the others | 16.8% | No |
| Also let it stand for all its columns, ignore what an exam says of its course, and go on telling outrun rows apart once a transaction waits | 6.6% | No |

The first guess was that the old exams which an enrolment lets through to the absent peer were the cause. They are not enough: the stuck enrolment
holds its transaction by itself, since the absent peer may have exams of that student which no other peer knows of. Excusing it shows the enrolment without
those exams, which is half a transaction (`scenarios/2-a-new-name-lets-no-exam-through.scenario`). The test's count knows that there are no such exams, and a peer
does not. To wait less, a peer would have to learn beforehand which subjects the others have rows about. That was not built.
