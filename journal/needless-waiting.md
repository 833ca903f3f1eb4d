# What waits during an outage although it lacks nothing

**Problem.** `OutageTest.littleIsHeldThatLacksNothing` takes three of 24 campuses away and counts the deliveries that are held although no part of them
has to pass those three. It allows 10%, and the second core held 25.7%. Only about 60 sheets were held for a part of their own. The other 600 holds were single edits that are after those sheets,
such as a grade of a student whom one registers. A sheet has a hundred edits, and one without an excuse holds it, so removing one cause mostly uncovers the next.

The first core held 5%, because an edit that had come to any table counted as arrived in all. That shows an enrolment without the exams that it lets through at the absent peer,
which is half a transaction (`scenarios/2-a-new-name-lets-no-exam-through.scenario`). The test's count knows that there are no such exams. A peer did not.

## Excuses that were too generous

| change | held | kept? |
|---|---|---|
| None | 25.7% | |
| An end that is only for a row's gathered parents is no effect on the row: a new name does not end an enrolment | 24.1% | yes |
| Also ignore every stuck derivation of an older entry. This bounds what looking up the subject's old rows could gain | 23.6% | no |
| Also let an edit that has come to any table stand for what it may let through in the others | 16.8% | no |
| Also let it stand for all its columns, and ignore what an exam says of its course | 6.6% | no |

Our first guess was that the old exams which an enrolment lets through to the absent peer were the cause. Labelling each hold with all its causes showed otherwise: the stuck
enrolment holds its transaction by itself, since anybody behind the absent peer may have exams of that student. So does a new student's registration, in 330 of the 540 holds that promise 2 did not ask for.

## Knowing that nobody has anything

That takes knowledge about peers which have never exchanged a row about the student, and which may be several hops behind the absent one. These were only reasoned:

| option | why not |
|---|---|
| Pass the scouts on along a student's route, so that each peer knows the open links upstream | It says nothing of a peer that is about to join the route, which is the case of every registration. |
| Each peer tells its neighbours its subjects | The peer that knows the student may be two hops behind the absent one. |
| Flood a question under the stuck transaction, and seal after the answers | Some 1,400 messages for each such sheet at 300 peers, and the flood is itself stuck at every other absent peer. |
| A directory of subjects, partitioned by tag | It needs routing between strangers, and is away as often as any peer on the way to it. |
| **Every origin lists its subjects' tags, and all peers of its circle keep the lists** | Four bytes a subject at each peer, which grows with the network. Every peer can find out who knows a student. |

The last was built. The lists ride on frames that go anyway, are stored as they come, and are sorted in memory only while a claim is open. A campus that has more than 250,000 subjects,
as where a filter makes each row its own subject, lists "anybody" and stops. Its circle then waits as before.

The origin judges, and not the reader, since it has all of a student's enrolments if nobody else has listed the student as routed. It runs the mappings on the values that they compare with constants (`Travels`),
and answers each claim with the tables that its rows can reach. Routes are mostly trees, so all that the peers behind the absent one can send back goes to the sender of the stuck message,
into the column that it left. That is an echo (`Returns`), and nobody on this side need wait.

Each line adds to the one before:

| change | held |
|---|---|
| None | 24.1% |
| Bounds, with echoes cut off | 16.9% |
| Another origin's rows behind the absent peer count only against stuck rows that can let them through; and the runs that state a course are compared cell by cell | 14.9% |
| The subject is found by its tag, and not among the transaction's rows. A new exam also sends other students' credits again | 10.9% |
| A later run replaces an earlier one, where the origin keeps a course in one row | 8.0% |
| A new value contradicts only the runs of the cells that it is carried to | 6.8% |
| Waiting for what replaces an end, which had been added meanwhile for a wrong read | 10.3% |
| A deleted row's own cells and parents are no such loss | 6.6% |

Seeds 2 and 3 gave 3.7% and 6.3% at the sixth line. Of the 6.6%, two fifths are after a transaction that does lack a part, which promise 2 asks for.

Four of the steps were not about subjects at all. A course had counted as contradicted because its title and its credits had been stated at different times, or because its exam's student had a faculty.

At first the bounds were sets of peers, and only key columns were followed. With tables in place of peers, and with filters on other columns, the tangled ring of the fault test failed `ConnectedPeersGoOn` in 4 of 30 seeds, against 67 of 100 before.
Letting a stuck binding concern only tables that mappings give placeholders changed nothing there, and was dropped: a user can type a placeholder into any column.

## Is it sound?

`WaitingTest` was given corrections that flow back, student numbers that two campuses register, and a judgement of every peer, also of those that had part of the edit. With and without the bounds, and otherwise the same runs,
200 networks had no late effect that only the bounds let through. Both had about 60 in 10,000 cases, of promise 2's one limit or of a shared parent that is not waited for.

With fewer transactions waiting, the outage test met a wrong read that the waiting had hidden. What had come back under an own transaction waited for that again when more of it came, after the end that it replaces had shown.
