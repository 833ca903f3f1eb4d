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
For a while a copy was then kept only for an enrolment that was the relay's own or was settled, and in the other cases the regrade left home and was listed as an orphan.

**That limit only hid the cause.** Without it, 200 narrowed seeds passed, 497 among them, and we took that for a cure. A history that we then built on purpose gave the resit the regrade, and did so with a settled enrolment too.
So a kept copy now ends when its origin enters another row under its key (`Claim.KEPT_COPY`, `4-a-regrade-of-a-struck-exam-that-a-relay-has-kept-*`). The limit is gone where an enrolment ends with the copy (`4-a-regrade-stays-*-still-on-its-way`, `-past-the-relay-*`).
Taking it away everywhere was wrong once more: a late new number also ends copies, and a student was then there twice for good (`two-unseen-numbers-on-a-diamond-*`). So a relay that has no copy of the enrolment still lets such a regrade go, and its author lists it (`4-a-regrade-is-listed-if-*`).

A guard was also kept only if it was still live. If the nearer of two visits had ended first, the relay had lost the other enrolment already, and its end took a regraded exam back (`term`, seed 16348, the one failure of 600 from 16000). It is now kept until that former end (`4-a-regrade-stays-when-two-visits-*`).

| a guard with over 1,024 readers | result |
|---|---|
| Ask only the first 1,024 | The regrade of a later one left home (`LateEndOfACourseTest`) |
| Ask all | Not built: it is unbounded work in one turn, also when the end is not late |
| **Keep the guard if the peer has heard of anything later** | Chosen. A needless keep changes no table. But a host that holds that end names the keeping peer, and what mappings within the peer make of it is not cut into turns |

## A ghost and a new number

A random comparison with a dictionary found two silent losses without any fault.

| what went wrong | cause | test |
|---|---|---|
| On a triangle, a regrade left home with the visit, after a host had renumbered her | A copy has the number as a correction by one route, and only as its key by another. If that one ended last, `Ghosts.lessUndone` took the number for undone, and the exam's ghost joined nobody | `4-a-regrade-stays-when-a-visit-ends-on-a-triangle-*` |
| A former visitor's corrected name went to her number's next owner | `Sameness` asked whether a row had got the ghost's name since, but only by an own edit, and not by a return | `4-a-former-visitors-corrected-name-*` |

## Half an end

An enrolment's delete ends all its copies at once, and the exams leave route by route. In between an exam had no way home and was no ghost, so its correction came later than the rest of its transaction.

| option | why not |
|---|---|
| A rider for the correction | Only a root has riders, and home never waits for its own wave |
| Answer the correction only when the end is whole | One absent campus would keep all later transactions of that origin unsealed |
| Let any live row send corrections by a match that has ended | A way home that is closed on purpose would leak for ever |
| **The same, only if the row cannot outlast the enrolment** | Chosen (`EndingVisit`). All its supports came through the campus, and every mapping into that names the campus |

That last test goes by the campus's name in the mappings, or else by the guard itself: each mapping into the campus reads a copy of that row, and chooses it by the same constants and columns (`2-a-correction-that-crosses-half-an-end-*-codes`).
It must not be looser, since a way back that is closed on purpose may carry nothing (`1-a-closed-way-back-*`). So it does not apply where campuses spell the guard differently, or a condition chooses it, or the visit ends by a new value, which need not win at every peer.

We argued that promise 2 allows that: the correction needs two transactions, and appears with the later. The second reader refused this, since the end has shown at home long before, and something can be done.
A refusal at the author would not do it: a laptop's own way back has no guard, and a relay can be in that state when the author is not. What would is an answer that counts as stuck for as long as the end is, from whichever peer the correction comes to rest at. That is not built.

**Those cases are now closed by the log.** No pure function can tell half an end from a way back that is closed on purpose, but a peer knows what its readers have seen.
If a correction finds no way back, and the readers still see one whose end is pending, the peer logs that the guard was there for it (`KeptWaysBack`). It needs no new record, and nothing waits.
Writing the scenarios showed the other order too: a correction had got home, and half of an earlier end took it back for as long as a campus was away. `RowsLetThrough` now counts a correction that was sent back like a row that was let through.
All four scenarios with `half` in their names that failed before pass. No random judge draws such mappings.

## Promise 2 against promise 5

`term` showed a grade going back when a late end was held. In the seed that we traced the hold was needless: the end took a student whose other enrolment was ended by a wave that waited. It now waits with that.

If the hold is real, the host goes back to the grade that the exam had when the visit ended, and lists the hold (`4-regrades-stay-at-home-when-a-late-end-of-the-visit-is-held`). Had the end come first, promise 1 would have kept the regrade from it, and promise 5 wants the same tables in both orders. Every regrade stays at home.
Keeping the guard would hide that, but the host would then hold a transaction that nobody has entered, and show the rest of the real one.

**The proof,** which a second reader has checked. Let the end E have an earlier stamp than the regrade R, from 5 to 8, and let the host have a child row, so that it must hold E (promise 3).
If E reaches home first, no mapping selects R, and 8 may not leave home (promise 1). The host ends with 5. If E comes last, the host has shown 8, since it may not wait for an offline laptop. It must end with the same tables (promise 5), and so go back to 5.

## Hidden waves, once more

Each of these took away for a moment what a peer had shown. [The invariant](hidden-context.md) is the same.

| what showed | cure |
|---|---|
| A struck exam came back by a relay that was behind | Its start has a setback for the delete |
| The same, if the end of its visit was stuck, so that the delete had nothing for that relay and was settled (12318) | A start of a deleted row waits while an end for its subject is stuck (`StaleRows.absenceOfRevival`) |
| A row that was entered again showed values of an undone one under its key (`faults … --seed 830006`) | It needs the former owner's end also if that names no row (`Arrival.endsAnotherRow`) |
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

A fourth loop came later, with `Seniority.onlyEchoesName`, and stopped the chase in 5 of 197 seeds from 15000. The support that it leaves out decides whose code goes on, and that decides the echo.
It now applies only where one peer has entered the row. Comparing only the authors of the code cured two of the five, since for a moment all supports can carry one author's code.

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

## The two histories of unknown cause

Each was seen once on real processes, and no record is left. We played `CorrectionsUnderFaultsTest` on the commits that first listed them.

| history | commit | played | found |
|---|---|---|---|
| Two rows, while two campuses are down | a5d7f2df | 400 seeds with kills and no visits | no part; in one a mark went back |
| | | 68 seeds with kills, and visits that end | one correction without the other in 2005, 2021 and 2031. They pass today, and the test keeps them |
| A laptop's correction during a recovery | 78167ad6 | 375 seeds in which the laptop makes half of the edits | nothing |
| | | 151 seeds of all faults | a campus's correction was passed unlisted in 52, during a recovery, and in 1024. Both pass today, and neither is traced |

So the first is reproduced as it was described, but we cannot show that the run on real processes had the same cause. The second is not reproduced.

## Open

| what shows | cause |
|---|---|
| `stopped` after a new code, with offerings on a diamond (`simulate --only 810010`) | An offering is both a child and a parent. Its reference comes as a correction by two routes, and `OtherRoutes` passes each to the other's copy in turn, so that only the route flips. The shrunk case, `a-laptop-repeats-exams-of-a-recoded-course`, takes back no claim more than five times |
| A laptop that loses its disk while a link is cut lacks an exam for a while (13249) | The wave had shown when it was settled. A power cut at its sealer made it stuck again, and `ShownWaves` notes only those that are stuck when they show |

Seeds 12279 and 13388 are [cured](terms-that-failed.md). A stuck exam with other credits and a large outage that a stranger does not list are [as they were](hidden-context.md#open). We found no cure beyond those that were rejected there.
