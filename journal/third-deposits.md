# Two deposits, and telling a disk's histories apart

## Where a log is kept
A peer's log is the only data that cannot be computed again.

| option | cost | outlasts |
|---|---|---|
| One neighbour (the prototype at first) | 330 bytes stored for a row, by the prototype's count | one lost disk |
| **Two other disks**; a sole neighbour passes it on | 375 bytes, by the same count | any two |
| Every campus that gets a part of the transaction (the second core) | not built. One copy is 46 of 360 stored bytes for a row with 60 peers, and a popular course reaches every campus | the loss of all disks on its way but one |

Two it is. A transaction is sealed, and so shows elsewhere, only once it has them, or once no second campus can be reached. **That is weaker than the second core when three disks go at once:** if the origin and both keepers lose theirs,
a transaction is lost although a peer further on showed its rows, and the repair takes those back. The origin then names the keepers under `lost_with`. `TwoLostDisksTest` checks both halves at random. [Deposits now follow their rows too](third-deposits-follow-rows.md).

What was changed from the prototype:
- **A gap in the log drops nothing more.** It had dropped every entry whose predecessor was missing, as never sealed. But keepers are sent a log in order, so one lost disk leaves no gap, and after several the later entries are all that is left.
- **A log comes back a page at a time**, each asked for. It had been poured into the link as fast as it could be read.
- **No seal waits for a laptop's copy**, and a keeper is passed over by the age of its oldest unconfirmed deposit. A slow line kept confirming a little, so its patience never ran out.
- **`on_one_disk` counts everything once two keepers are gone**, until one refill has ended. It had said 0 if both had had it all. A revoked key counts as a lost disk.

## Old copies
A state of a disk is a life, the random name of a run, and a count that grows in synced turns. Neighbours and the file beside the credentials remember the last one that they have seen.

- The count had ignored deposits, so a keeper could go back to a snapshot unnoticed, and its origin's next loss was final. The simulator found that.
- A neighbour stored what it had seen only now and then. After its own crash it no longer knew better than a snapshot, and the rows that it had dropped from its outbox were missing for good. It now stores that with each answer, which costs 0.17 of 9.31 puts for a row (`count --peers 24 --rows 50000 --seconds 2`).
  Looking for gaps in the outbox would cost no write, but would not cover deposits.
- A peer whose time of day had gone back began a life below its last, and waited for ever. It now starts over beyond what a neighbour has seen.

## Ids after a restore
A restored peer may be edited before it meets anybody. With stamps of `max(clock + 1, time of day)` it repeats its lost disk's ids whenever the clock only counts, because somebody's was once far ahead, or when a snapshot has set the time back.

| option | why not |
|---|---|
| Refuse edits until it has met a neighbour | a restored laptop is meant to work offline |
| Put the run into the stamp | every stamp on disk and on the wire grows, for a rare case |
| Leap ahead by a random amount | harmless only if the clock is far ahead already, and never certain |
| **Divide each millisecond**: usual stamps take its first half, and a restored run one microsecond of the second | chosen |

So a restored run never repeats a usual one. Two restores of one backup can meet, if they draw the same of 499 microseconds and commit in the same millisecond. A clock that is over a minute ahead also leaps at each start, by up to 270 s.
It leapt only after a known loss at first, and the simulator soon gave an id twice from a snapshot that nobody had noticed. Such a snapshot can still repeat one if the time of day goes back with it, or the clock is less than a minute ahead.
