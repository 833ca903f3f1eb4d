# Judging upgrades and changes

**Problem.** Testers lost rows by an upgrade, a restore and a change of definition, each in a few steps. No judge played an upgrade from format 14 or later. `serial` mixes kept rows with other changes, but takes what a peer has frozen from its log, and so cannot see that it has frozen too little.

## An upgrade against its twin

| option | |
|---|---|
| Real peers of both releases | The testers' way. A story takes half a minute or more |
| Today's engines with an old mark of meaning (`serial --then UPGRADE`) | It has today's logs and sayings, and so none of the faults |
| **The old release's lab in a class loader, whose disks go to today's engines** | Chosen. `crosswalk-lab upgrade` did that for format 9 already, and needed two package names |

The scenarios are the histories, and what they expect is the twin. `--sequel` adds up to twelve random edits, undos and outages to each, and expects all that today's release shows without an upgrade. Where the releases differ, all peers also recover from the old logs. That tells rows which the upgrade has left wrong from logs that say too little.

| from 518cc288, during the round | points | same | now as the twin | short, as the old release is | stale |
|---|---|---|---|---|---|
| the scenarios, at bc491739 | 6,557 | 6,470 | 29 | 26 | not yet asked |
| one sequel of each, at d46147e6 | 1,646 | 1,635 | 2 | 6 | 0 |
| the scenarios, at 1c590eb6, stopped before the end | not counted | not counted | 50 | 52 | 5 |

The other 32 points of the first line failed in the judge, which read old backups as format 9, and pass since. The other three of the second failed on names for placeholders. In the third, one more point became right only in part.
Those five stale points were [one regression](bugs/an-upgrade-could-not-take-back-a-corrected-key.md), and are now as the twin. The short ones are mostly moves and corrections that the old release had logged with less than today's.

Two rows could pair with those names either way, so a sequel now names only what it can tell apart. One sequel never came to rest on either release, with no upgrade: in `a-value-that-changes-places-keeps-nothing-alive`, north inserts `('N2', 'N2')`, the office `('N3', 'N1')`, and north sets the partner of `'N1'` to `'N2'`.

One point still fails where 518cc288 was right: `a-course-that-travels-with-its-exam-follows-two-department-codes` ends with the second code held at home. The old release logged the new code of the department, and cascades for its course and exam too.
Today those follow by themselves, and the two ways chase each other. With both logged cascades ignored, all 11 points of that scenario are as the twin; with either alone, it still fails. That is not built, since the old log does not say which cascades are needless, and spells the course's like a move that somebody chose.

**What it cannot see.** All peers are upgraded at once. The sequel makes one edit in a transaction, and lets the network rest after each. It needs a built checkout of the old release, so the tests play only kept recordings.

## Kept rows

`RandomKeptRowsTest` knows the answer without an engine: the rows as they were, with their holder's edits. On the code from before [the rule](frozen-rows.md) for waves that rewrite the past, 1 of 60 seeds failed. Seeds 1000 to 1499 pass at 1c590eb6.

## Removing a mapping and putting it back

A program that is not kept did that at the end of every small scenario. It found [two causes](bugs/a-mapping-that-was-put-back-lost-edits.md) in a minute, which `serial` cannot see, since its sequential run has the same break. `PutBackTest` keeps some of its cases.

## The refusal above kept rows stays

The rule for waves cures what needs no fault. The refusal is for a source that loses its disk before it has frozen anything, and the rule does nothing for that. One more cure was tried on paper: the recovering source freezes what its target's inventory has, and the target logs the leftovers.
A statement would then be split between two feeds, and a late edit that was lost in the source's queue would look like the effect of the change. It also fails where a mapping in force writes the same table.

## Wrong guesses

- That deriving rows again could simply stop waiting for an absent campus. Its waves were then listed as waiting.
- That a peer takes a match back in one message. It took two, for a moved exam and for a corrected key, and the first looked like an edit.
- That a test with the folders of `make-references.sh` showed the doubled student. It passed on the old code, so `make-office.sh` was added.
