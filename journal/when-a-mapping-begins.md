# When a mapping begins or ends

## The problem

A mapping does not begin at its edition's stamp. Its source may hear of the edition days later, and has then entered and sent more. So it begins, or ends with its rows kept, when the source *takes* the edition.
Only the source's disk knew that moment. It logged it only if it was late, so a log without such an entry could mean "on time" or "never taken". Three mechanisms guessed which, and each had a hole.

| guess | hole |
|---|---|
| A restored store takes the edition again, at the lost disk's clock | The mapping began later. A host's regrade of an ended visit was lost, and a removed mapping sent later edits |
| The same at the backup's own clock (183b8353) | If the lost disk never had the edition, its target lost kept rows. A copy that was edited before it got the edition moved the start as before |
| A recovery asks the neighbours with which edition they have met the peer | A restored peer's own greeting misled them. A neighbour that had lost its disk too could not say. A relay that had entered nothing since was taken to be on time, and lost the kept rows that it had passed on |

**Invariant.** The log says which editions a disk has taken, and only the disk whose entries reached a neighbour has a say.

## Options

None was measured for speed. An edition costs each source that it concerns one more log entry.

| option | |
|---|---|
| End a mapping at its edition's stamp, as an event that rewrites nothing | A review proposed it, to save 600 lines. It answers another question, and [one program for all editions](third-editions.md) had left it since a dropped mapping went on sending. For kept rows it would take back what the target had shown since the stamp |
| Note the edition in `.last-version` | A new bundle, a snapshot and a spare that has run elsewhere each have a wrong note, and a wrong note loses rows |
| Each log entry names its disk's edition | An old copy's entries would name it too, at its old clock |
| Neighbours are told only once the entry is safe | The entry can be safe and its rows show before they are told |
| **Each uptake is logged, in an entry of its own. An old copy forgets those that no neighbour has confirmed** | Chosen. A keeper gives back any that was the lost disk's. An edition after the last logged one was missed, and begins after all that the lost disk has done |

A log of format 14 has no such entries, and must not be read as "never taken". An entry at the upgrade would not help a disk that is lost before it, or a network that is restored from old backups.
So the edition says it: since format 15 its stamp has the last microsecond of a millisecond, which no earlier one can have. For earlier editions the neighbours are still asked, and a restored peer's greeting no longer counts.

The notes that came with a backup are the lost disk's, confirmed or not, and [are not forgotten](bugs/a-restore-forgot-a-removed-mapping.md).

A restored peer may be edited offline under an edition that its lost disk never had. The mapping then ends just before the first such edit, so that those are not sent by it.

`BackupBeforeAnEditionTest` plays each story with a backup, a backup on a new bundle and a snapshot.

## A wrong guess

The same review counted seven known issues with "probably one cause: an edition rewrites the past". They had five.

| issue | cause |
|---|---|
| a restore moves a mapping; former values after two lost disks | this page |
| kept rows change in a recovery | the rewritten past: [frozen rows](frozen-rows.md) |
| a late delete; an outdated folder or bundle | [what nobody can know](what-an-operator-cannot-be-spared.md) |
| a new scale beside a hold | a source sends no former value |
| "tables differ from a fresh network's" | none of these. See below |

## What the random runs had found

`serial --edits 60 --changes 6` failed 7 of 600 seeds from 1000, and with `--then LOST_DISK` 8 of 500 from 2000 and 10 of 1,200 from 3000. Each run had the cures of the one before.

| seeds | cause | |
|---|---|---|
| 338, 1510 | The judge. A source had taken two editions at once, and the fresh engines showed the tables between them | Mended in the judge |
| 1563 | No edition. A held exam lacked its student, who came with a name that a held transaction had entered. She could not show, and so disturbed no hold. A recovery tries all together, and showed them | Mended: `2-a-parent-lifts-the-holds-that-have-entered-its-name` |
| 4000 | No edition. An enrolment was held since its student was entered by a held transaction. When that lifted, only the held enrolment gave her, so no row changed and the second hold stayed | Mended: `2-a-lifted-hold-lifts-those-that-lacked-its-student` |
| 2413 | No edition. A student who comes with her enrolments is a counted claim, and those never waited for a held delete of their key. Once the delete was held, the newcomer's hold looked needless, and he got the former owner's exams | Mended, in the oracle too: `4-an-enrolled-newcomer-gets-no-exam-of-a-student-whose-delete-is-held` |
| 2194 | A new mapping gives a parent whose end its source holds, for one hop. The claim that marks that hop has no cells, so its end was no news if the row had a correction. The target kept the row for good | Mended: `AddedByAnEditionTest.aCorrectedParent…` |
| 2378 | A peer's own logged claim names a table where others name a mapping's head. The search for setbacks looked that up, and the peer failed at each start | Mended: `LateDeleteTest` |
| 1478, 2453, 3490, 3688 | A delete is on its way while a mapping is added, and is then held | The limit of `LateDeleteTest`. The judge does not excuse it |
| 42328 of `rights` | An own insert had joined a newcomer, which lets her have the former owner's exams. Its undo changed her values and not her birth, so no trial looked at those exams, until a recovery looked at all | Mended: `SemesterTest` |
| 5161 of `simulate --with campuses,key_reuse` | A trial looked at a parent's children only if that was another row than at the trial's start. A recovery starts with the newcomer, so lifting his hold looked harmless | Mended: `a-recovery-passes-no-exam-on-with-its-code` |
| 4060 | A transaction had flipped too often and was cut off. The next edition stepped its speakers on, and held more | Open |
| 2188, 2468, 2478, 3774 | A laptop hears of its own seal only with a message of its own origin. A wave that waited for the echo of an edit that had none waited for good | Mended before any release. Seed 5592 still waits so for an own undo |
| 1162, 1245 | A job or a queued message stays on disk at rest | Not traced |
| 3524, 3728 | The sequential run has a patch that no reader sees, which the engine lacks | Not traced |
| 2362, 3708, 3985 | After a lost disk `why` names another route | Not traced |
| 1407, 3442 | Only the fresh engines differ from the sequential run | Not traced |

So three of those bugs needed neither a change nor a lost disk. Both try all holds again, and so show what the steps had missed. All three are about a row that several matches give, as a student is by her enrolments.
For the second, disturbing the readers whenever a hold is tried would be simpler. But each new exam of a held course tries that course's hold, which would then try all its exams.
