# From format 10 on, stores are migrated in place

**Problem.** Formats 4 to 9 are converted: only the logs are kept, and no campus exchanges anything until all are upgraded. A store of format 10 has all that its peer needs to go on, so that would be a needless outage.

| option | outcome |
|---|---|
| Convert it like the earlier ones | Rejected, for that outage |
| Write a second store, and rename it | Rejected: it needs twice the disk, and copies all records to change one kind |
| Let the folder's label say what is due | Rejected: the label and the records cannot change in one step |
| **Count the migrations in the store's own record of numbers** | The last rewritten key is written in one batch with the records, so a crash repeats none. A new store begins with the full count |

The label is raised first, so the earlier release never opens a store that is half rewritten. A reader that takes both encodings needs no migration, and tallies went that way.
The one that was tried, of all sayings (cfe7941b), took 2.4 s for the largest of 12 peers with a million rows, and left no row wrong.

**A trap.** A conversion that was cut short was taken back if the label was older than the release. With format 11 that would have thrown away a conversion which format 10 had committed.

**Real processes.** Twelve peers of 9e88edc with 500,000 rows were killed and upgraded one by one, under 200 edits a second. None of 618,322 rows differed. Edits waited two minutes, as neighbours of two formats do not talk.
The driver saw no step for 8 deletes at some registries, although their rows were gone. Probably each came in one step with its insert; that was not confirmed.
