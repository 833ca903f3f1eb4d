# Opening an earlier release's stores with a new meaning

## The problem

An upgrade derives all rows again from the logs, so each change of meaning also changes the past. The fixtures in `formats/` have a few dozen stories, and the random judges only run logs that today's editor has written.

## The comparison

ddbad5c7's own lab was run with two small changes: `NetworkReader` kept the files that it read, and `Cluster.runUntilQuiet` wrote those files, the keys, each `MemoryStore` and each peer's tables and holds to a file whenever all peers were connected.
Today's `Cluster` then started on those stores, ran until it was quiet, and was compared. That took under a minute for 1,822 networks: 897 scenarios, 525 runs of `properties`, 250 of `ONE_DATABASE` and 150 of `TRACERS`. The two changes are in no commit.

| stores that differ | why | |
|---|---|---|
| 11 of `TRACERS` | A new number for another peer's row had left that row under both numbers, and is now an update. One store gains a hold, and two lose one | Meant. Not each was traced |
| 2 of `properties` | An own row hears its hidden namesake under all its ids | Meant |
| 1 of `properties` | A delete had also erased a row that its author had probably not seen, which comes back | Meant |
| 1 of `properties` | An accepted delete had spared a row that its author had seen. The row goes, with a regrade that was typed after the delete | Meant, but a user has seen that row |
| 2 of `TRACERS` | A return that moved to another source was taken for an undo, so a title fell back to the earlier one | A bug, which only this comparison had found. Mended in `UndoneCopies` |

An upgrade lists each row that it changes in `changed-by-upgrade.csv`. [A newcomer's id](bugs/an-upgrade-took-a-newcomers-id.md) was found by a fixture, and [a host's old number](bugs/a-pinned-child-moved-to-its-own-key.md) by random stories on real peers.

## Next

Make this a command of the lab, which records with a release's checkout as `upgrade --release` does for format 9. The histories need fills, which only `properties` has.
