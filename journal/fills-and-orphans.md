# Fills, nested names and orphans

Four wrong answers of the first core came with it into the second, since they lay in what an edit logs or how `plan` names things.

## A name made from a name

`4-a-correction-comes-home-through-two-surrogate-ids` has one exam, and did not end in ten minutes. The section comes home as
name(name(code), term). Only the echo's own row could bind that to the real section, the correction needed the binding to reach the exam, and
the echo needed the old grade, which the correction stopped. Verdicts flapped three times, and a firing then multiplied 7 x 8 x 5 x 56 x 28 premises.

| tried | result |
|---|---|
| An equal, better copy in another row stops nothing that has passed | The next flap was in the alias. |
| Nor does an alias's winner stop a binding to a placeholder | The next was the echo's whole row. Still over 25 s. |
| The real section, joined with its course, offers its id to the nested name (`Offer`) | Ten seeds in under 2 s, and no rule on verdicts changes. Chosen. |

The wrong guess was that the verdicts were at fault. The binding rested on the wrong row.

## One placeholder for two

An invented key was named by the body rows that determine its own row, so two pupils of a school shared a tutor. That mapping has the same shape as
exams that share a course without `UNIQUE` on its code, where sharing is what users want. Nothing but the tables' names tells them apart, so the promise
decides: the name covers every head row that unknowns tie together, and `UNIQUE` says when two are one.

## Orphans

A patch could follow a renamed row only if facts named the entry that their row came from; they name its transaction. A follow-up transaction by the author
would show the old value for a step and commit in the user's name. Neither was built. Orphans are listed instead, and only if the transaction that took the row brought
another to that table, or every correction of a deleted row would be listed for good. For the same lack, a patch lands on an older row that is renamed to its key.

## Holds in one course

A course that only held exams support is there while nothing is held, and gone afterwards, so every exam's dispute was tied to the first's. Each hold cost 566 reads
at 200 holds and 2,091 at 800, counted over four peers in `FlatCostsTest`. A transaction whose insert breaks a rule by itself now watches only whether its parent is there
with nothing held (`Doom`), and the children of a parent that did not show, or is lent, are not searched. That is 40 reads at 150 holds and at 600.
