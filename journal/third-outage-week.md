# What an outage among 300 processes showed

`week --peers 300 --rows 500000 --seed 9203 --rate 5000 --seconds 60 --offline 5 --kill-hub --audit` had 122 complaints, and held 14.7% of the deliveries that lacked nothing.
A run with a third of the peers cut off had ten split transactions more. Each figure here is one run.

## The complaints

Most go back to one belief: that all of a transaction's changes travel in its own wave. They travel in the wave that happens to run their speaker.

| seen | cause | rule now | test |
|---|---|---|---|
| A sheet showed without one correction | Its speakers run a turn after its commit. An *earlier* edit met that row in between, and took the change along | A change goes with the unfinished job of its transaction, earlier or later | `CrossingEditsTest` |
| One delete showed long before its sheet | A later wave ran the speaker first, and dated the end by its own stamp. An end has no author to wait for | A speaker runs from the earliest tau that a job owes it | the same |
| An exam was neither listed nor named | It passed the sheet that enrolled its student, and rested at a relay | No commit passes a sheet's first slice, and a step names what it has carried | the same |
| A transaction showed without its regrade | Its rider ended when the insert was no longer *stuck*, though that still waited | An edit needs the wave that has carried it | `2-a-correction-waits-with-the-insert-that-has-carried-it` |
| A student's 48 exams went for 12 s (95 of the complaints) | Two late waves rewrote one course. Alone, the second left it no match, so her enrolment was held again | A wave needs the one whose counts it takes back | `2-two-late-edits-of-one-course-take-no-exam-away` |
| An exam showed before its enrolment | The relay took the enrolment for settled, but the reader hid it behind another | The reader looks whether the scout is pending | `2-an-exam-waits-with-an-enrolment-that-only-its-reader-hides` |
| 18 deliveries were not listed | Nobody told those peers of the origin's page | A peer asks for all origins of a lost link, and is told when a stuck enrolment names it | `2-a-large-outage-is-listed-*` |

The causes were read from the recorded steps, and each case goes wrong on a build without its rule. The lost exams never came back in the simulator: not in small weeks with many rings, not in 800 random
scripts, and not when that campus's recorded edits were played again. The scenario was built by hand from the sums. Two further runs on 300 processes had no complaint.

**A wrong guess:** the unlisted deliveries looked like the driver's fault, since it takes the short way round a ring, which enrolments cannot go. But promise 2 asks for the listing either way.

## Needless holds

A model without engines plays the same edits, and holds a transaction if it has a stuck edit of some kinds, or is made from one that is held.

| stuck edits that make others wait | model | 300 processes |
|---|---|---|
| registrations, enrolments, student updates, corrections away from home | 15.7% | 14.7% |
| registrations and enrolments | 11.0% | |
| **registrations, and enrolments at or behind the absent campus** | 8.7% | **12.2%** |
| none, which is the least that promise 2 allows | 0.4% | |

- A student is counted beside each enrolment, so her new name was an end and a start. `CountedRows` makes it an update.
- A correction had only its value's route, so a look-up further on seemed able to bring the row home. Its notice now has the row's tables too.
- An enrolment on another branch opens no mapping, if the tables on the route have each student from one source (`GuardCopies`, `SingleSources`).

`OutageTest` went from 18.5% to 14.8% by the first two, and to 13.8% with a first version of the third.
**The model was too hopeful, and the aim of 10% is missed.** It leaves out that an exam carries its student's faculty, and that a ring's exams can really lack columns. The third rule was not measured by itself on processes,
and it costs some 300 lines. Its first version counted each own transaction as a source, which doubled the frames of `count`; mending that moved the share only from 12.3% to 12.2%.

In the simulator, nine tenths of what is left goes back to a stuck enrolment, or a transaction that really lacks a part. This load enters four times as many grades as there were, so one waiting sheet soon draws in its origin's later ones.
The model gives 3.1% with 2 million rows.

| further option | why not |
|---|---|
| Tell every peer of every student | The second core did, and [reached 6.6%](needless-waiting.md) where this one has 13.8%. Ordinary work would flood |
| Let only the campuses on the way to the absent one wait | 6.1% in the model, but its exams would reach the others too |
| Let the absent campus's exams count as the later transaction | The scenarios read promise 2 more strictly |

## Open

- The slowest delivery took 18 s in both runs: four sheets at one campus, which showed together with later ones. Two more at another showed with an update of their student. They seem to have been held meanwhile, but the lists were not recorded.
- A stuck exam can give a known course other credits, and nobody waits for that (`WaitingTest`, seed 21).
