# Auditing grading week

> The method stands. The figures and faults are those of the first core, which [was replaced](second-core.md) after commit 8910e27.

## The problem

The first audit judged a grade only if it was edited once and its student enrolled nowhere new, and the tracker wanted every delivery named in a step.
A run on 300 peers under faults came to rest with 161 transactions that no step had named, and nothing could say whether they were lost. Nor could
the audit follow a peer whose disk was wiped, since its stream of changes cannot be resumed.

## Who was wrong about the unnamed transactions

Mostly the tracker. The interface has a step name the transactions "whose effects the step shows". The workload leaves a grade alone for ten seconds, which is
nothing in an outage of minutes, and it rewrites each catalogue entry every 50 seconds. A write that is overwritten before it shows has no effect to name.

But not only the tracker: a step with an empty list of transactions showed a correction. Excusing every overwritten transaction would have hidden part of that, and
ending the wait at rest without any check would have hidden all of it. So the excuse had to come from the values.

## Options

| option | result |
|---|---|
| Stop a clock when a later write of the cell is named | Not built. It cannot excuse an insert and its delete, of which neither is named, and it trusts the names. |
| A transaction shows in the first step that names it | 391 "splits" in a run on 24 peers with three offline. The steps named transactions that were still held, which is a fault of its own, and buried the real splits. |
| A transaction shows in the first step in which a cell takes its value | Chosen. The same run gave no split, 9 early names, 3 missing ones and one flicker at two peers. |

Letters are compared, not scores: every correction changes the letter, and a letter reads the same on every route. The final check has the exact scores.

A wrong guess was that a student's rows come with the enrolment. They also come with a later grade while the enrolment's sheet is held, which promise 2 allows.

## Refusals

In the first large run one peer refused a sheet, because a row that it had shown was held again. The sheet had registrations, so later sheets failed
too: 211 transactions in all, and 40,905 differences in the final check, which said nothing about the product. Now a refusal voids the run, and the transaction is sent again. The next
run had refusals too, and no difference.

## Wiped disks

The model cannot take a transaction back, since later ones build on it. Sending lost transactions again would have needed the driver to notice each wipe
before its next edit at that peer. Instead a disk is wiped when status counts nothing on one disk only, which asks more of the product: it may lose nothing. The loss of
transactions that no neighbour has is left to the fault test.
