# Holds that were missing, and what the oracle was right about

**The problem.** `simulate` failed about one seed in 150, mostly with "would pass to another parent". Earlier readings had put these down to the oracle, since the tables looked right in the shrunk cases.
For each we printed what the sequential run told the peer, decided from the contract, and then wrote the plainest scenario that has the same cause. That step mattered: three of them put an exam under the wrong course or student in plain use.

| seed | who was wrong | cause | cure | test |
|---|---|---|---|---|
| 780016 | the engine | A parent that only exams carry goes by its oldest entry's birth. Its campus recodes that entry, and until the answers come, the row that stays still has the birth. A new exam noted it, and followed the course that had left | A note leaves out a birth whose own entry is another row by now (`PartedEntries`) | `4-an-exam-for-the-entry-that-stays-*` |
| 910425 | the engine | A natural key beside any `UNIQUE` column was taken for an id, which a child follows by itself | It is exempt only if the parent has not left the key | `3-an-own-exam-does-not-pass-on-with-a-number-*` |
| 910589 | the engine | A gathered student was only her key. A flat campus renumbers her on each exam, and the host's own exam went to the number's next owner | See below | `3-an-own-exam-does-not-pass-to-the-next-owner-*` |
| 3039 | the engine | The echo of an own undo brought a held exam under another key. That row had no held event, only an altered one, so nobody looked for followers there | Altered events count | `a-regrade-of-a-held-exam-that-an-own-undo-has-moved` |
| 3020 | both | A child that merges into another and changes no value was never tested. The oracle read only the winner's parent | Both test each insert | `a-returning-exam-joins-one-of-its-codes-next-owner` |
| 910076 | the oracle | It applied the rule for a number-giver's own children to a later insert, and judged a parent under her first name | | `a-late-exam-joins-*`, `a-renumbered-student-is-entered-again-*` |
| 920595 | the oracle | It demanded that rule's hold for another peer's exam too, where the transaction that replaces the student keeps her exams. It now only allows it | | `a-student-who-keeps-her-exams-is-replaced-under-anothers` |
| 910425, at first | the oracle | It found a held value in the end of a row | | `the-delete-of-a-held-exam-brings-no-value` |

Three seeds had two causes each. A shrunk case that passes says nothing of its seed, which must be played again.

## A gathered student's new number

We first let the oracle go: a flat campus's new number looks just like a student's only exam being given to another. The second reader refused that, since a wrong person is worse than a needless hold. The plain scenario then failed at once.

| option | why not, or what came of it |
|---|---|
| Every gathered row that comes again is another | A hold for a missing course would never lift when its next exam arrives |
| It is another if any of its rows has moved | An exam that is moved to an existing course would do that |
| **It is another if its last rows begin a new one as they leave** | Chosen. Gathered parents without further columns are now listed by birth too |

Holding the new number was not enough. The newcomer merged with the row that the hold keeps, and Ada's exams showed with Bo's name. So it waits too, as an entered newcomer does.
**The price:** if a course's only exam is moved to a new course, and that is held or leaves an own exam behind, the next exam of the old course is held too.

## A gathered student who is merged

We had only reasoned that a host's exam passes on when a flat campus moves Ada's exams to her duplicate and gives her number to Bo. Played, it did.

| option | why not, or what came of it |
|---|---|
| She is another if her last exams live on under another parent | On paper. An exam with an id is not listed by birth when it changes its student, and a delete of her exams would still pass the host's on |
| **She is another if a value tells her from the next one, and the same campus reuses the number** | Chosen. It is the rule for entered students, and the newcomer waits as after a new number |

**The price:** a course whose last exam goes, and which comes again with another title, no longer lifts the hold for a host's own exam.

Three forms were left. We generated 432 stories: seven edits of the flat campus, in one transaction or two, heard or unheard, with 2 or 20 exams, three kinds of key, and with or without a relay. Two of the edits must hold nothing. All now pass.

| form | cause | cure |
|---|---|---|
| The merge and the newcomer are one transaction | We had guessed that the row only changes its name. It does begin anew, but a row that its own transaction replaces counted as the same | That excuse does not hold for a gathered row that is made from other rows than before |
| The host enters its exam later, unheard | It noted no gathered parent, since that comes back under another birth | It notes the latest of the parent's known exams. Another birth alone still holds nothing |
| No mapped value differs | | None is possible, see below |

A row knows only its first 16 exams. If those have gone, a new title on all others also begins a row. So a popular one counts as made from others only if those are new, or have left another row.
**The price:** a relay's copy does not say how popular it is, so beyond a relay that title is held where an own exam refers to the course.

**Without a value that differs, the two stories are the same edits.** In one, Ada's only exam is deleted or moved, and her next exam is entered. In the other, the next exam is Bo's. Every log, row and message is equal in both.
Promise 2 demands of the first that the hold lifts "when the parent arrives", and rows with one key are one row. So the second must end alike. A value that differs but is not mapped may not leave its campus, by promise 1. Where the inputs do differ, because her exams begin a new student as they leave, it is held with or without a value.

## A student who has gone under another number

With ids, the rule for a student who is entered again took for granted that the two had one number. Seeds 910589 and 920428 broke that from either side, and both have plain scenarios now.
She is another if her number was not the newcomer's when she went, or when he came if that was sooner (`PassedKeys.hadAnotherName`).

| what we met | what it needed |
|---|---|
| Renumbered and then deleted, she is not found under her first number | A search by her birth |
| The late exam names its student, and under some delays that is the last word on the name. It then passed for the giver of the number | The giver is whoever brought the newcomer |
| A host numbers her after her visit has ended. The newcomer was held, then the end, and both were lifted again: with the end held the two were one row, and no value changed | The children of a row that joins a kept one are tested, and that counts as passing on |
| A newcomer who comes after that number inherits her id, so no child changes | The children of a newcomer with another's id are tested |

The first form, 935afcc9, held needlessly in seed 23 of `contests`. A student's new number had merged her on the way with another campus's entry, so she arrived under that one's birth, and seemed to have gone.
She has not if any part of the newcomer came as she left. The oracle needed the same, in `--with foreign_keys,key_reuse --without hot_rows` 960099.

The oracle had a fault of its own in 910589. It took an own replacement that keeps its exams for a newcomer, once another campus's entry had joined the row. The whole seed now runs into the limit of work before it ends, and its shrunk case passes.

If the host gives the number before the visit ends, and home never hears of it, she did have the newcomer's number. But her home has entered the two under different numbers, which tells them apart (`PassedKeys.wasOnlyRenamedHere`).
We had listed that for ids only. It went wrong with natural keys too, and in one transaction.

## A held exam that renamed the next owner

A flat campus enters an exam for Ada, unaware that her number is Bo's by now. Home holds it. But mappings read held transactions, and the exam states its student's name, so every campus beyond home showed Bo as Ada. We had known that only of the flat campus itself.

| option | what came of it |
|---|---|
| Let the exam follow her, by a note in its key | Tried for minutes. It did not follow, and would not serve a deleted Ada |
| Drop the name where Ada has left a ghost under that key | Right for natural keys. With ids the gathered statement and the entry are under two keys |
| **What the exam states of its student notes whom its siblings named, and counts only for her** (`Statement.isOfAFormerOwner`) | Chosen. All her exams note the same, so they are still counted as one claim |

Of 40 generated stories 24 failed before, and 4 do now: where the newcomer is entered after the exam, home sends his name back onto that exam. To stop that, a mapping would have to know what is held. A student who is entered again as she was must still pass her new names on.

## A distrusted reference

Seed 820023 differed from the sequential run by a placeholder parent. A value that a distrusted peer has converted gives way to a placeholder, in a column where none was expected. So the table had no speaker to give it a parent, and the exam was held; or it had one that slept through an own value. Such columns now count as read.

## Two starts in one round

`a-laptop-repeats-exams-of-a-recoded-course` ended otherwise than the sequential run. We had guessed at a speaker that is not woken. Waking every speaker at every change made no difference.
The first event in which the two runs differed, in the much smaller seed 910186, showed a support that was displaced in one and not in the other. A start can displace the copies of another birth, and starts of one round had no order. They now go by birth.

That transaction still flips until the chase is stopped, though now alike in every order. A campus with offerings recodes its own course to the code of a gathered one, on a diamond, and its name goes round as a return and as a support in turn. On a chain without offerings it comes to rest.

## A student whom only her exam states

A relay that lacks or hides a student lets her exam state her. She came back from the next peer, the exam stopped stating her, she went, and so on.

| option | what came of it |
|---|---|
| A row that its own children have brought does not speak for itself | It ends the loop. Alone it would bring a hidden student back without a name |
| **That, and a hidden student counts as the home of what her exam states** | Chosen. What comes back is then a return, and the exam stays held at the relay |

The refused new id had a cause of its own. A student whom another campus enters again is the same, but a new id counted as a new number, and the exam's statement as an entry by her home.

## A title that comes with a new id

No test had been kept. Of 192 generated triangles, three failed: the course is entered at the campus with ids, and its exam at the flat one. A row with a new key is logged as an insert, and so was a value typed with it. Only an update replaces what a flat exam says of its own course. It is now logged as one.

## What the peer's own mappings make of a held exam's course

They read the course once, when its first exam comes, so all that they make of it is that transaction's. If it is held and a second exam shows the course, `LocalCopies` shows the plain copies. What was gathered, joined by an invented id or changed stayed missing.

| option | why not, or what came of it |
|---|---|
| Run those mappings again on what readers see | The only whole cure, and a second engine |
| Show counts, changes and ends as `LocalCopies` shows starts | On paper. Readers count hidden matches by transaction, so a later end would bring a replaced row back, and the gap would only be narrower |
| Hold the next exam wherever such a mapping reads the course | An own course whose first foreign exam is bad would hold all its others, though nothing of it had changed |
| **Hold it if the held one has changed the course, and more than copies may have been made of that** (`Premise.hasMoreThanCopies`) | Chosen. It is a needless hold in place of a wrong answer, at peers with such mappings alone |

Promise 2 lets the others go on, so this hold stays a bug, the lesser one. The oracle follows the engine here, and not the contract.

## A doubt that the engine slept through

Seed 931322 maps a table to itself with two equalities that contradict each other. The contradiction was not the cause. One reason for a binding ended in the round in which another row gave the very same one.
`Doubt` tells reasons by their source, so the sequential run, which steps everything, doubted the binding. `State.looksLike` did not, so the engine never woke it. It now compares the sources of a binding's reasons too.
The other way, a `Doubt` that ignores sources, would let a reason that rests on the equality take the place of the one that had shown it.

## A delete that only withdrew an id

Seed 940317 looked exotic, and was plain use. The delete of an own course that is one with a placeholder's only withdraws the id. If a neighbour had given that placeholder the same id, by an insert or a fill, nothing changed for readers.
Such a delete now hides the course, as it would without the own entry.

With mappings both ways the neighbour may only repeat the own id, and the course then kept it until that neighbour had heard. Hiding it would make a delete's meaning depend on whether the echo has come.
So the placeholder stands for itself meanwhile, as it does when the own row gets another name (`Directory.isWithdrawn`).

## Seeds by cause

The first four were known. The others are the failures among 600 from 970000, with `--work 8`.

| seed | kind | what is known |
|---|---|---|
| 820023 | a row too many | Cured: [a distrusted reference](#a-distrusted-reference) |
| 820081 | a missing hold, by the oracle | It fails at 3925fc24, and passed once the holds above were in. We did not find out which of them it needed |
| 701597 | | It passes, also at 3925fc24 |
| 820045 | a wrong answer | The change stream misses that a recoded course, which that campus had entered too, lost its title. It shrinks only to 25 transactions on a ring with offerings, and is not traced |
| 970250 | holds depend on arrival | A campus recodes a course that another has entered too. A third holds that only if it hears one transaction at a time. It fails at 3925fc24 too |
| 970551 | a needless hold | It fails at 3925fc24 too, and is not traced |
| 970414 | stored rows differ | Cured. A course that parts ends the values that stay behind (`LeftCorrections`). When their sender took them back the row looked the same, so its speaker was not woken to withdraw those ends |

## Not cured

- **Two own exams that come under one number merge**, if one's student has left unheard and the other's takes her number. Only one then speaks. Letting both speak, by the parents that their keys name, made home hold the transaction but show an exam without its grade.
- **An exam that gives its course other credits** while a campus is away: [the trials](bugs/stuck-exam-changes-its-course.md) still stand.
