# Known failures without a case

Earlier runs of the simulator and the storms found these. None has a test that shows it, and none is known to be mended: the core has changed since, and a seed that passes now may only have other timing.

| failure | what was tried |
|---|---|
| Disks are lost while the network is split. A row vanishes for a step, a deleted one shows again, or a transaction is split, overtaken or held again | `LostDiskStormTest` with 12000049 and 12000393, which once failed. Both pass. A seed takes about 45 s, so no others were tried |
| In those storms the change stream names a transaction too early or not at all, and once a peer refused an edit of rows that it must have | 12000422, the seed of the refusal, passes. No seed is known for the names |
| A peer loses its disk seconds after its frames have ceased to get out, and recovers while another is away. What it had shown is held again | Three small networks, each with the other peer cut off just before or 30 s before. In the three runs in which the peer showed the row, it still did after its recovery |
| A peer recovers where placeholders are bound to each other, and its first read lacks a row or has other holds | `simulate --seed 880000 --seeds 700 --with wipes,cycles,invented_ids,foreign_keys,uniques`: 684 passed, 14 were slow, one was undecided, and 880343 failed `ReadsAreExact`. That one was not traced, so it may be another bug |
| A peer on a cycle recovers while another deletes one of its rows, and a neighbour later holds a transaction for a foreign key that is not broken | The same seeds. None failed `PeersConverge` |
| A peer that is being restored shows a row beside joined rows of another version of it | `faults --virtual 1 --seed 8200233 --peers 5 --seconds 40 --rate 4 --tangled`, which once failed, passes |
| Several peers are away, and exams of one course are corrected and deleted. A transaction is neither shown nor listed for a while | `CrowdedWeekTest` from seed 1000 was stopped after 200 s, with no result |

A later search, with several disks lost at once, found [three](a-joint-recovery-answered-too-soon.md) [causes](a-returned-transaction-was-logged-and-not-run.md) of wrong first reads, and [one](a-repair-showed-what-an-own-edit-had-ended.md) of a
row that showed for a step. They may be behind some of the lines above. After those fixes:

| run | result |
|---|---|
| `simulate --seed 880300 --seeds 400 --with wipes,cycles,invented_ids,foreign_keys,uniques --without hot_rows,nested_ids,restores` | 395 passed, 2 were undecided, and 3 had a wrong read. Each shrinks to an incomplete own edit on a cycle, and none is a first read. None came to rest wrongly |
| `simulate --seed 7700000 --seeds 400 --with several_disks,redefinitions --without hot_rows,nested_ids,restores,campuses` | 392 passed, 4 were slow, 3 had such a read, and in 7700212 a commit under mappings within a peer is never answered. All four shrink to cases with no lost disk |
| `faults --peers 5 --seconds 60 --rate 4`, which once gave up on a recovery, with a load average of about 100 on 32 cores | passed, in one run |

Of 4,000 seeds from 510000000, played just before [the echo's flicker](a-value-flickered-between-two-own-edits.md) was mended, 3,933 passed, 25 were undecided, 24 slow and 18 wrong. None failed `PeersConverge`, though a seed ends at its first objection.
They are sorted by what their shrunk cases show. Only the first was traced in the engine.

| seeds, less 510000000 | what is wrong | open case |
|---|---|---|
| 525 | that flicker | mended |
| 220, 607, 855, 2892, 3502 | An own edit changes the `UNIQUE` value that names a row on a cycle. For a lap the row has another placeholder than it should | `a-corrected-number-shows-under-another-placeholder` |
| 361, 1430 | An own row gets another such value, and the row that is still derived under the old one is missing for a lap | `a-renumbering-frees-a-row-that-another-origin-supports` |
| 3581 | An echo shows as a row for a lap | `an-own-edit-unbinds-an-echo-that-it-does-not-end` |
| 7, 2125 | What a laptop gives back is missing, or has another placeholder | `a-laptops-edit-shows-without-its-own-echo` is the nearest |
| 2162 | `OldCopiesMisleadNobody`; not shrunk | `a-snapshot-passes-for-its-disk` |
| 666, 2115, 3133, 3479, 3550, 3341 | Wrong reads that are not sorted, and the last fails `TrafficEnds` | none |

Seed 820000045 lacks an exam at a peer that has just undone a change of its key, on a ring with invented ids. It hardly shrinks.

That a peer which was not heard holds again what it had shown can be ended only by showing nothing until a neighbour has confirmed it. [That was rejected](../first-reads.md): a peer that is cut off could then show nothing.

Some open bugs have a test for only one of their forms. No case was written for these:

- A transaction that is kept back by one on its way is listed only after four seconds. With over 256 notices, a peer that has had nothing of an origin lists none of its transactions.
- During an upgrade from format 4, edits of old rows show in parts, and unsupported old rows stay.
- During a change of definition, old and new rows are mixed, over 5,000 rows or an old transaction's updates come in parts, and a row that is taken back stays while a peer is away. A peer with no connection may not show the change, and a new column may lack its values.
- A new constraint holds an own edit that was acknowledged.
- A peer cannot start on a disk with no room, and `up` never rotates its log.

One no longer shows. Behind a relay that had deleted a row, `arrived` said for ever that a registry was still to get its correction. It now counts that registry as not concerned, and `ReceiptsOfDeletesTest` keeps the case.

The fixer of leaks played a year of corrections on real peers twice, once with mappings renamed and a disk lost on the way. For two seeds the final tables differed. They did so with that fixer's changes switched off too,
and not on the commit before corrections were kept under a later rank. It has not been shrunk or traced.
