# A snapshot passed for its disk

**Found by** the simulator, which puts half of its old disks back without `restore`.

**How it showed.** The copy worked with the neighbours that knew no better. It and they showed a transaction without the part that had gone to the lost state.

**Cause.** Only a neighbour that had seen a later version could tell.

| option | why not |
|---|---|
| Wait for all neighbours after each start | An absent one would hold up every restart, against promise 5 |
| Tell a copy by the inodes and times of its files | A folder that was only moved would recover, and a snapshot of the volume would not |
| **Keep the last version with the credentials** | They are meant to lie apart from the data, and already say that the peer has run |

**Fix.** `LastVersion` notes each synced version, and a start that finds a store without it marks that as restored. An old or unreadable note only finds fewer.

A restored peer also answered in the moment before its first link came up, which is just when a client that has been retrying gets through. It had the old rows, and committed a repeated request again.
It now waits up to four seconds for a neighbour before it serves.

A client of the change stream could resume in the other history, whose steps have the same numbers. An event's id now names the start that made its step. That holds for any snapshot.
The first version named the start that sent the event. A step then had another id after a restart, and a client that compares ids to see whether it has caught up waited for ever, as the lab's own did.

**Cost.** One more sync and one small write a second while the store changes. A restored peer with no neighbour starts four seconds later, unless it is offline.

**No fix is possible** for a snapshot of the whole machine. All that the peer can read is then as it would be after a power cut at the time of the snapshot, and after a power cut it must work with whichever neighbours are there.

**Tests.** `SnapshotsTest`, and `NewLifeTest.aStreamResumesOnASnapshotOnlyFromTheStepsThatItHas`. The whole machine is `a-snapshot-passes-for-its-disk` in `OpenCasesTest`.
