# The end of a visit, when it races

**The problem.** Seven known issues had the end of a visit in them, or came from `term`. We narrowed `term` to a few students (`--students 4`), so that edits of one student cross all the time, and traced each failing seed by printing the changes that reached one row.
A seed tells another story after any change of timing, so each cause has a scenario. All seeds here are without `RENUMBER`.

## What a host has seen has existed

A late end makes rows that a host has regraded never have come. `KeptGuards` logged that a deleted enrolment lasted until its peer heard. It now does so for three more ways.

| the visit ends by | what is kept | test |
|---|---|---|
| a new value in a tested column, or in a parent's reference that leads to one | a patch with the former cell, and a tombstone for the new one | `4-a-regrade-stays-when-an-earlier-change-of-*`, `-leaving-date-`, `4-regrades-stay-when-several-*` |
| a guard that a mapping within the peer reads | the guard | `4-a-regrade-stays-when-a-late-end-is-read-*` |
| the end of the exam itself, at a relay that has since passed it on for an enrolment of its own | that copy, and the guards for its way home | `4-a-regrade-stays-when-an-older-exam-*` |

The first idea was a patch that is dated to win. It cannot keep a NULL (`left_on IS NULL`), it beats a later own edit, and it travels. With a tombstone the row looks exactly as before, so no speaker says anything new.

It used to keep a guard whenever some reader had a later birth. Now `RowsLetThrough` steps the readers again, and a guard is kept only if a row that was sent would be taken back.

**A wrong turn.** We first kept every row that the late wave ended at a relay. A kept copy hears no more of its row, so an exam that had been struck lived on in the past, met its resit, and took that one's correction for good (`--students 4 --rate 20 --seconds 20 --seed 497`).
A copy is now kept only for an enrolment that is the relay's own or is settled. In the other cases, and beyond 1,024 readers, the regrade is listed as an orphan.

## Half an end

An enrolment's delete ends all its copies at once, and the exams leave route by route. In between an exam had no way home and was no ghost, so its correction came later than the rest of its transaction.

| option | why not |
|---|---|
| A rider for the correction | Only a root has riders, and home never waits for its own wave |
| Answer the correction only when the end is whole | One absent campus would keep all later transactions of that origin unsealed |
| Let any live row send corrections by a match that has ended | A way home that is closed on purpose would leak for ever |
| **The same, only if the row cannot outlast the enrolment** | Chosen (`EndingVisit`). All its supports came through the campus, and every mapping into that names the campus |

That last test goes by the campus's name in the mappings. A network that guards its visits without it keeps the old behaviour.

## Promise 2 against promise 5

`term` showed a grade going back when a late end was held. In the seed that we traced the hold was needless: the end took a student whose other enrolment was ended by a wave that waited. It now waits with that.

If the hold is real, the host goes back to the grade that the exam had when the visit ended, and lists the hold (`4-regrades-stay-at-home-when-a-late-end-of-the-visit-is-held`). Had the end come first, promise 1 would have kept the regrade from it, and promise 5 wants the same tables in both orders. Every regrade stays at home.
Keeping the guard would hide that, but the host would then hold a transaction that nobody has entered, and show the rest of the real one.

## Hidden waves, once more

Each of these took away for a moment what a peer had shown. [The invariant](hidden-context.md) is the same.

| what showed | cure |
|---|---|
| A struck exam came back by a relay that was behind | Its start has a setback for the delete |
| A correction of a struck exam showed in its resit | A return goes to the row that its author saw (`News.asMeant`) |
| A return or a correction ended, since the sender knew a later value or the end of the row | It needs the wave that has those (`HiddenContext`) |
| A late part of a transaction lacked its parent, and all of that was held again | It needs the parent's wave (`HiddenRelatives`) |

## The chase was really stopped

Printing what a speaker took back, from its fourth flip on, showed three loops. All needed a course that two campuses had entered.

| loop | cure |
|---|---|
| A course went back because its exam did, and took another campus's insert of its code along | No return carries an inserted name that it has only repeated |
| Two supports of equal depth were ordered by a hash, which had the course's birth in it. That followed from the order | The route decides first |
| The same between two cells | The same |

At first the same route won for every row. `CourseOnARingTest` then read 9,630 records for five new exams, and not 432: what a new exam said of its course by the losing route came and went, and woke all the others. The row's birth is now mixed in, as it was in the old hash.

With the first cure alone, no seed of 100 ended with `stopped`, but speakers still reached eight flips on the way. Counting flips is the sharper judge.

## A course that comes back is no other course

Three sweeps ended with an exam held for good at a laptop, since its course "would be another row". A campus that has a course only from exams can get it back under another campus's birth. The rule that held the exam is meant for a child that was deleted, and now asks that.

## The judges

Each line is one sweep. The later ones include other work on the core.

| `term` without `RENUMBER` | build | failed |
|---|---|---|
| `--rate 10`, 64 seeds from 2000 | 7673e4d9 | 3: two `stopped`, one hold at rest |
| `--rate 20 --seconds 30`, 100 from 200 | 7673e4d9 | 10: nine `stopped`, one grade going back |
| `--rate 10`, 600 from 10000 and 11000 | about 85f394fe | 4, none `stopped`. All four causes are cured above |
| `--rate 10`, 400 from 13000 | shortly before 00e6b67a | 3, none `stopped` and none wrong at rest |

With `RENUMBER`, 11 of 250 seeds from 14000 failed at 83cb41bc, and none at rest. `CorrectionsUnderFaultsTest` draws the two histories of unknown cause: a laptop's correction during a recovery, and two rows while two campuses are down.
In 400 seeds from 5000 no transaction showed in part, and none was passed unlisted. In seeds 5043 and 5101 a mark went back for a while, which is not traced.

## Open

| what shows | cause |
|---|---|
| A transaction that shows is held for a moment (12279, 13388) | A late part rests on a transaction that is itself held, until a hidden wave brings or ends some row. Only a direct parent is waited for |
| A struck exam is back for a moment (12318) | A relay that works off a backlog starts it in one wave, and takes that back in another |
| A correction of a struck exam shows in its resit while a campus is away (13232) | Probably the two are one row at a relay, which does not know what the author saw |
| A laptop that loses its disk while a link is cut lacks an exam for a while (13249) | Not traced |

A stuck exam with other credits, a disk that is lost just after a cut, and a large outage that a stranger does not list are [as they were](hidden-context.md#open). We found no cure beyond those that were rejected there.
