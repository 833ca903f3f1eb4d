# Random damage to stores and backups

**Problem.** The tests of damage each spoilt one chosen byte, and so found only what their author had thought of.

Files and records need different judges. A file has checksums, so the right result is exact: all that was synced, or an error that says "damaged". A record has none of its own, so a spoilt one can be read as another row.
A checksum in each record would guard only against a bug of the writer, which would checksum its own mistake. So records are judged only for endless loops and huge allocations.

| test | tries | found |
|---|---|---|
| a store's files and its log | 1,000 | `CURRENT` has no checksum. With a digit changed, the peer said "No such file" and took that for a fault of the disk, where it should say how to recover |
| a backup | 1,000 | The list at the end of a zip file has none either. With a wrong offset there, `restore` failed with an exception that had no message |
| a record of each kind that four peers store | 5,000 | nothing |

Both are mended. No damaged file gave a wrong value.

Damage at a uniform place would have tested little: most of a log is zeros, and most of a backup is under a checksum. So it begins at a byte that is not zero, and half of a backup's goes to that list.
