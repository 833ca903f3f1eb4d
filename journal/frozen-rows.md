# Kept rows under a rewritten past

**Problem.** `--keep-rows` ends a mapping at its edition, and what it gave is still a function of its source's past. A dropped mapping never was, so a later drop upstream rewrites that past, and so do a rank, a distrust and a default. Testers lost kept rows that way.

| option | |
|---|---|
| The target logs all kept rows at the edition | On paper. Its log grows by the mapping's whole history, although most are never threatened. Events do not name their mapping |
| The target logs the inverse of each rewrite | On paper. The source's next recovery would take those for leftovers, and a sweep cannot tell their mapping |
| The source logs the difference that it withholds | On paper. A late edit or an upgrade then retracts events that the target never had |
| **The source logs all that the speaker had sent by that mapping, and sends no more of it** | Chosen. A resend and a recovery use the record in place of the timeline, and a put-back sends the difference of the two |

A speaker is frozen only if a wave that rewrites the past would change a key or a value. A new cycle changes only provenance, and must get through, or a kept copy would support its own original.

A wave rewrites the past if its speakers run from before the editions that are new to its peer. At first a list of kinds said so: a drop, a key's default, and the peer's own trust. It lacked a target's wider type, its new `UNIQUE` rule and the end of its distrust, and testers lost kept rows by each.
An upgrade is not such a wave, since it is to mend wrong rows, and lists them.

It is not frozen while the difference may hold an edit that was still to be sent: one whose job is unfinished, or anything that a repair adds. Half of that transaction would stay behind.

**Costs.** The source's log grows by the history of the threatened rows. An edit from before the edition that arrives after the freeze no longer reaches that row. The sequential judge takes the records from the logs as input, as it does kept corrections. Fresh engines freeze for themselves, and are not compared where that gives other rows, which the report counts.

A source that first hears of the drop while it recovers from a lost disk has nothing to freeze. Its target then logs the leftovers instead (`UnfrozenRows`), in the tables to which only kept mappings lead from there.

**Refused.** `apply` makes no such change while the source of a kept mapping that it bears on is not ready (`KeptSources`). Two cures were left on paper. The source could log all that it has sent as soon as the rows are kept, which doubles that mapping's history and still misses a disk that is lost before then. The target could tell events apart by the table that they came from, which fails for two filters of one table.

**Listed.** The target lists what a source's recovery changes, if any edition has followed the one that kept the rows. It uses the list of an upgrade. That had left out every step that was made in pages, which a test with a new rank showed, so such a step is now made at once, up to 100,000 rows.
For a larger one the list has one line with its time, and the history has the rows. Listing them from the pages was dropped on paper: the step has mostly been begun before anybody knows that it is to be listed, and making it again in one turn needs the heap for all of it. A test with 100,001 rows under the lab's tiny limits did not end in six minutes, so the bound shrinks with those.

Three more cures were left on paper, since each only trades this loss for another.

| option | |
|---|---|
| `apply` has the source freeze all its speakers first | A laptop's edit from before the rows were kept would then reach none of them, and a new cycle's provenance would not get through |
| The source logs a spare record of all that it has sent, which only such a recovery uses | The recovery cannot tell a late edit from the effect of a new rank. A speaker that had sent nothing needs a record too |
| The source recovers under the last edition that its log names, and then takes the rest | Exact for its own rank or default. But the neighbours send again what they say today, so it does nothing for a drop further up |

**A copy first.** The disk can be lost between `apply` and the source's taking the edition. In such a recovery the rows still change if it brings a new rank or default, or if a mapping in force writes the same table. Events do not name their mapping.
That is listed, unless the target loses its disk in the same spell. No refusal can foresee that, so `apply` now refuses every drop, rank, distrust and default above kept rows. The ways on are to put the mapping back, or `--copy-kept-rows`, which exports the tables first.
A refusal with no such option was dropped on paper: on a cycle one kept mapping would forbid every later rank, and even the distrust of a stolen laptop. So was a recovery that stops until the change is taken back, since no log says whether all of an edition's waves had reached the lost disk.
