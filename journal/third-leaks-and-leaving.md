# Three leaks, and corrections that left with a dropped mapping

These were the open items of [third-editions](third-editions.md) and [third-secrets](third-secrets.md) when the third core took over.

## A key that a relay drops

A relay sealed such a key under the network's key, which every peer has.

| option | |
|---|---|
| The home finds its row by birth and tag, and nothing is encrypted | On paper. In a recovery the return can come before the row |
| Public keys | On paper. Old bundles have none, and they would have to spread through the network |
| Each open home travels with its sealed form | On paper. About 25 bytes for each claim |
| **The home seals its key if any mapping on a way back drops it** | Chosen. It takes a cipher away. A relay that still has an open key leaves that home out, until the home has the edition |

The earlier objection was that a new laptop would change what every home says. That was wrong: a laptop's mappings drop no key.
`count --peers 300 --rows 100000 --seed 9 --rate 5000 --seconds 5` gave 7.67 puts, 988 bytes written and 210 sent for a derived row before the changes of this page, and 7.67, 989 and 210 after.

## A clock that is ahead

`apply` cannot ask an absent source for its clock, and the source cannot tell that its clock is wrong. So every source whose clock is past the edition's stamp starts new texts at its own clock,
and logs that (`LateStarts`). Rules within a peer keep the stamp, since a recovery runs them before it has read its whole log.

## An id that follows a withdrawn placeholder

The first cure sent a real value only while a match selects its placeholder. `3-an-edit-further-on-follows-the-real-id` then failed: a clerk has used the placeholder in a row of her own.
Here promise 1 (only what is selected leaves) and promise 3 (every row that held the placeholder changes) ask for opposite things.

| option | |
|---|---|
| The target says which placeholders it uses | Not built. It needs messages against the direction of the mappings, through relays, and a peer could ask for any |
| Never follow | Own exams would keep a course id that stays unknown for good |
| **Follow only into keys and references** | Chosen. It is half a cure: a passport number that is the visitor's key still follows. `WithdrawnPlaceholderTest` has that case |

## Corrections at home

A dropped mapping never was, so neither was the copy that somebody had corrected, and the correction left its home.

| option | |
|---|---|
| The target logs all that it has had by the mapping | On paper. The log grows by the mapping's whole history, which was to be dropped |
| The home logs all corrections when it takes the edition | On paper. On a ring the retraction can come first. A laptop's queued correction comes afterwards. And each logged one would lie in wait for any later retraction |
| **The home logs a correction as a dropping wave takes it back** | Chosen. It logs only what would be lost, needs no scan, and works at a home that lacks the edition |

A kept correction gives way when its author says it again, so an undo works once the mapping is back. What is kept depends on what had arrived, so the sequential judge takes it from the logs as input.
A host that has lost its disk follows the edition in its repair, so in a network that has dropped anything a repair counts as such a wave.

## A value that does not fit

An edition's start of a row was held with its last writer, so one long name hid the row, and showed its insert in half. The second core sent the former value, which is a leak.
The start is now split by writer, and the row shows without the held cells.

## What the carried-over tests found

- `RandomChangesTest`, judged by the sequential run, stopped engines with "nobody to hold" within six seeds, in three of its seven plays. One place counted an edition's matches with the edition, and all others with their writers.
- A fill whose row had never been was not listed as an orphan.
- Inventions were named by the number of their variable, so a further column renamed them, as in the second core. They are now named by head and column.
- The fingerprint had only names. A folder that had lost `.applied` and was edited ran the new text on new rows alone.
- A new flag took one of the 23 bits in which a message names its stuck link. No test saw the overflow; it was found by reading.
- A peer that had not needed a laptop's edition called its transactions `peer_5:...`. Pages now bring their origin's name.

## Random runs

| `serial --edits 100 --changes 6` | pass | the others |
|---|---|---|
| seeds 5000 to 5099, before this work | 98 | that name; a runaway in 5006, which stays |
| 6000 to 6149 | 144 | that name; a runaway in 6097; in four a placeholder parent displaced the copy that it was modelled on, which is mended |
| 7000 to 7299 | 299 | 7193 has ghosts that the sequential run lacks, which is not diagnosed |
| 8000 to 8059 | 59 | 8005 comes to rest with an entry in an outbox, which is not diagnosed |

Seeds 2207, 3015 and 4033 passed before this work began, so their causes were never found.
