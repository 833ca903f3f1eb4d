# Terms that failed

**The problem.** One `term` in 15 failed, and nobody knew why. A seed has 250 transactions, takes 5 to 20 s, and tells another story after any change of timing.

## Scripts first

`term` now notes what each clerk chose, by student and course, and can play that again and shrink it. Most failures came down to six to ten lines in under a minute.
A script's values depend only on its lines' times. At first they were numbered in order, so dropping a line changed the hashes that break ties, and 820029 stuck at 60 lines. With that it went to 21.
Three seeds did not shrink in the time that they were given. They were traced whole, by printing each change that reached the row.

## The causes

| seed | what showed | cause | cure |
|---|---|---|---|
| 820029 | A correction was lost | It was typed under a former number. A stray edit went only to a live row, and her visit had ended | It goes to the last ghost (`StrayEdits`) |
| 980024 | The same | A relay heard of a late end only while it recovered, when it keeps no guards | The host keeps a corrected row that a repair takes back (`KeptGuards`) |
| 970407 | The same | A kept exam outlasted the kept enrolment of its way home, and its ghost joined nobody | `EndingVisit.speakForKeptCopies` |
| 980048 | A filled id was lost | A copy that only lingered under the old number kept it | `IdChoice.onlyLingers` |
| 810014 | A student showed twice | Her old copy's end waited, and she came back under a new number. On a diamond that takes one absent campus and three edits | `ReturningRows` |
| 940067 | A new number was held again | The old copy came after the new one, without its end | The same |
| 820035 | A correction was passed unlisted | It landed under a number that was still hidden | `HiddenContext` |
| 820038, 980035 | A sheet showed in part, or was passed | An older wave brought an exam to a relay first, so the sheet's own had nothing to say there | The sheet needs that wave, unless it is settled |
| 13388, 12279 | A shown transaction was held again | A wave added to it, and lacked a course that a hidden wave brings | It waits, and is not held (`ReturningRows`) |
| 980033 | The same | A correction named a student by the number that she had left in a hidden wave, which gave that number a new id | It needs that wave |
| 990037 | An own regrade went back | Two new numbers waited, and the regrade was only under the first key and the last | The two show together |
| grading week, 8301 | A step named an enrolment, and not the regrades that it showed | A relay's repair says the enrolment's exam again, with the new grade | The step names the update too (`StepMaker`) |

The last one has the symptom of the run on real peers, of which no record is left. Eighty random scripts with faults did not show it, and ten did at once that wiped the relay while its neighbour was paused.

To find an old copy, a parent with a natural key is now listed by its birth when it first arrives. That is one more put for each such copy, and its cost was not measured. Copies that were stored before are not listed, and can still show twice in that way.

## What failed on the way

| first form | what went wrong | now |
|---|---|---|
| Any open transaction needs a wave that carries one of its rows | A recovered peer waited for an absent one, to show a settled transaction again | Only an unsettled one does |
| It does so only if its own wave brings something too (`Carriers`, in d081ef3a) | In 980035 it brought nothing, and was passed unlisted | Taken out |
| A guard is kept for a correction that has gone home | The exam was then kept a moment longer than that guard (970407) | See above |
| A copy is kept if its row has begun to say anything since | A new code and its undo did that too, with no visit anywhere, and a filled id was lost | What a row says because it has itself changed does not count |

## What is left

Each line is one sweep on a crowded machine, with the cures that there were by then.

| run | result |
|---|---|
| `term --rate 10`, 33 seeds from 930000 and 57 from 960000 | none failed |
| the same, about 64 from 980000 | 4 failed, 2 of them at rest. All are cured above |
| the same, 210 from 990000 | 5 failed, none at rest. The cure of 990037 came after it, and 990162 passes with that too |
| small terms on a diamond with a common course, about 800, where six flips stop the chase | none `stopped`; 970407 failed |
| small terms with only lost disks and many corrections, 102 | none failed, so the laptop's correction during a recovery is still not repeated |
| the script for a term on real peers, seeds 8301 to 8310, for 60 s each | all passed. They ran on two builds, and both lacked the cures of 980024 and later seeds |

- Seeds 990078, 990121 and 990160 are wrong for a while, and so is 5420010, which another sweep found. In the first two a new number comes late, and a late copy under it has an older value or brings a row back.
- The seven `stopped` mappings of seed 8301 on real peers are not repeated. `term` now also reads status while it plays, and `--common-courses` gives it that script's shared courses.
- `term` still gives a number only at the student's home.
