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

A patch does not follow a renamed row. A follow-up transaction by the author
would show the old value for a step and commit in the user's name, so it was not built. Orphans are listed instead, and only if the transaction that took the row brought
another to that table, or every correction of a deleted row would be listed for good.

## Which row a patch belongs to

A patch was stale only in a row whose existence was later than all that its author saw. That gave two wrong answers. When two course codes were swapped, the patch
landed on the older exam. And a patch of a course, joined with a later exam, was stale in the exam's row, whose cell then showed NULL: the old value had been cut.

| option | result |
|---|---|
| The patch carries the source of the existence that its author saw | Not built. One import gives all its exams that source, and the marker cuts the other exam's grade too. |
| An existence is as late as the cells that its key is made from | Not built. Stating a code again, or renaming it back, would orphan every correction. |
| Each fact names its row at the origin, and a patch is stale unless it names the same | Not built. A row that is joined from two tables comes home to both, and is the same row in neither. |
| The same, but only another row *of the same table* makes it stale, or escapes its marker | Chosen. It costs 8 bytes for each row of a firing. |
| A patch of a joined row reads that row's existence, and is never stale further on | Chosen. It is one more positive read, so it needs no verdict. |

A gathered row has no origin row, or restating would make each exam a source again. So the stamps alone decide there.

## Holds in one course

A course that only held exams support is there while nothing is held, and gone afterwards, so every exam's dispute was tied to the first's. Each hold cost 566 reads
at 200 holds and 2,091 at 800, counted over four peers in `FlatCostsTest`. A transaction whose insert breaks a rule by itself now watches only whether its parent is there
with nothing held (`Doom`), and the children of a parent that did not show, or is lent, are not searched. That is 40 reads at 150 holds and at 600.

## Edits under a changed mapping

**Problem.** Swapping the two atoms of a join took a receiver's edits out of its rows, with a clean status: a row now came from another origin row, so its patches were stale.
Renaming a mapping did the same to rows with invented keys, and to their fills. A change leaves no end, so there was no remover to call a renamer.

Carrying such edits over would need the old definition at every peer that they reach. Naming placeholders without the mapping's name would rename those in stored data. So a patch or a
fill whose row has no history at all is an orphan too. That listed no patch in the 189 scenarios or in 600 random runs without a change, with lost disks and invented ids among them.

Origin rows split families: a parent that is also made from its child now has one for each. Over 25 seeds each of `contests` and `nested_ids` that cost 12% and 3% in bytes. Giving shared facts none
won that back, but a swapped course's edit would again land in the other course, so it was dropped.
