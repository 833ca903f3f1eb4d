# Keeping tables and placeholders across an upgrade

## The problem
An upgrade translates the old log and computes the rest again. At 140 of 2,459 points of the scenarios the rest then failed, at 265 placeholders got other names, and at 104 a row or a hold changed.
The judge also played on the second core in the tree, and old names came from its planner. Both were about to be deleted.

## The judge
```
bin/crosswalk-lab upgrade --recordings R --release CHECKOUT_OF_0487a0a scenarios/[0-9]* scenarios/models scenarios/term
bin/crosswalk-lab upgrade --recordings R --when AT_ONCE          # or DURING_FAULTS
```
The old lab plays each scenario once, in a class loader of its own. Its disks, answers and named placeholders are recorded before and after each run of transactions, and after faults. `UpgradePointTest` has 23 such recordings.
I thought of wrapping the old engine as an `Engine` instead. That would break whenever a record of the protocol changes, and gives nothing to keep.

The same scenario is also played wholly on the new core. A table that changes to what that shows is *as retyped*: the releases differ, and the translation is faithful.

| points | first run | at rest | typed at once | during faults |
|---|---|---|---|---|
| the same, and the rest passes | 2,992 | 3,510 | 1,275 | 675 |
| renamed | 304 | 0 | 0 | 0 |
| as retyped | 135 | 142 | 1 | 1 |
| the rest fails where 0487a0a did, or later | 52 | 29 | 7 | 21 |
| as neither release | 1 | 1 | 0 | 0 |
| **failed** | **147** | **2** | **12** | **6** |
| could not go on while the upgrade waited | | | | 21 |

287 points (354 in the first run) are not judged, since the old release fell short earlier or the new one fails without any upgrade. The meaning changed between the runs too. All use one seed.

Of the 142, 106 are in scenarios that are known gaps of the second core. The other 36, in 17 scenarios, look like the new meaning: where a chase stops, a corrected key that moves its row at home, a correction that stays, and which transaction a laptop holds. I have not tied each to a ruling.

## Old names
**Computing them.** `core.upgrade.names` is the part of the old planner that names placeholders: about 880 lines. It gave the same 6,832 answers as the planner of 0487a0a for the networks of all scenarios.
Taking all names from the old store's rows would remove it, but a log also names rows that have long gone.

**Why that was not enough.** I had expected a mistake in those names. There was none. The old core let every peer name a row by its own UNIQUE rules, and showed the lowest of all those names, for the values of the day.

| option | result |
|---|---|
| Give a code the lowest name of its family | Not built. It is wrong where ids flow one way, and after a corrected code |
| Bind the id to the old name in the meaning | Not built. Bindings travel, and meet fills |
| **Match the core's rows with the picture's, and show aliases to clients only** | Renamed 304 to 0, failed 147 to 28 |
| **Also take aliases from the spellings of rows that did not show** | 24 more: a filled id that is withdrawn, or a visitor who returns |

Aliases cost about 500 lines, and one read for each placeholder that an upgraded peer shows. A peer without any pays nothing.

## Other causes

| what went wrong | invariant |
|---|---|
| A room was lost from a course whose first insert was held | An update is for the row of its own time, whichever birth readers know it by |
| An edited row lost the id that a key had shown | An old edit pins that id, as a new one does |
| An undo was refused because of a laptop's stand-in | Only own stamps are own edits |
| Edits on the picture missed their row, and a corrected id became a new key | They are logged under the spelling that the old store has |
| An absent laptop's fills were gone, and its exams held | Stand-ins cover fills too |
| A second offline grade landed in a resit, and a backup's update in a later row | An edit is only for a row that its author can have seen |
| A default that moved with its row beat a grade | The picture knows which values were entered. Guessing that from the value lost a typed 0 |

## The heap
The translator's notes are on disk, by cell and with the latest first. I made pages of format 9 for a million inserts and a million updates, a quarter of those of one row, and translated them in RocksDB with a heap of 64 MB. The repair that follows was not timed.

| edits in a page | first version | now |
|---|---|---|
| 1 | 60 s, beside tests | 30 s |
| 1,000 | out of memory, since 8 MB of pages were one write | 24 s |

These are single runs, two at a time on four cores. One transaction is still in the heap as a whole.

## Open, worst first
The first four have tests that are expected to fail.

1. What is typed on a picture is on one disk until the repair ends, which an absent campus delays. That is my reading of all six failures during faults.
2. Three edits on the picture end otherwise than after it: a correction of one of two rows under one key, an upsert under a placeholder that was replaced before, and the delete of an own id that a mapping gives too.
3. Some old bugs are in the log itself, such as a netted delete and insert. Those tables stay as they were.
4. An exam that was entered in the transaction that filled its course's id keeps the real id. Correcting that id is then refused.
5. The picture refuses some edits that would merge rows, or that an own mapping would make valid.
6. In one scenario that 0487a0a failed, a laptop holds another transaction than either release would. It has no recording in the tests.
7. Aliases are not deposited. After a lost disk such a peer shows the core's names.
