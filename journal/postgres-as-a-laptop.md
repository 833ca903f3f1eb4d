# PostgreSQL's commits, as a laptop's

[The first connector](postgres-attach.md) left four gaps. In each, a commit that PostgreSQL had acknowledged was entered as a fresh edit of whatever the peer showed by then.
Only the options in bold were built. The others were dropped by reasoning.

## Which row did the author see?

A waiting update reached a new row that had taken its key.

| option | outcome |
|---|---|
| A birth for each row, kept in the base | Exact. But steps, the copy in SQLite and exports would all have to carry it, for every client |
| Deletes in the stream since the last arrival | A delete and an insert in one step look like an update, and after a long stop the stream is gone |
| The peer's clock at the last arrival | A returning laptop's insert has an earlier stamp. PostgreSQL's own inserts have later ones, and need an exception |
| Score the old and the new row by the values that each shares with the author's | A second edit of the one cell that tells them apart is a tie |
| **If the key has had an earlier row, the present one must have had each value that the author saw** | No state, and it survives a lost slot or disk. It costs a comparison unless the row has changed |

It fails for a new row that has had all the values of the old. The outcome is then the same as if PostgreSQL had got the new row in time.
Values that PostgreSQL may respell or make up are not sent, since each would orphan good edits for ever.

The same fault was in the connector's netting: a delete and an insert under one key became an update, so another campus's note passed to the new row, and in the other direction the unshared columns did.

## A clash of UNIQUE values

The first connector kept such a commit in PostgreSQL, because holding it at the peer takes it out of PostgreSQL. But that happened anyway if the other campus's row came a moment later, so the result depended on arrival.
With `or_hold` the peer takes the commit, and its holds decide. It still refuses a clash of two own rows: a rule that only the peer has would otherwise remove rows from PostgreSQL in a first copy.
A row that left for a hold lost its unshared columns, in either order. They are now set aside.

## A row that both campuses entered

An update of such a row went to the own part alone, so a new number parted the two. A delete only withdrew the own id, and the row came back under a new one; a random run found that. Both are right for a
registrar who has merged two people by mistake, and wrong for a database that has only ever had one row. So the meaning is as it was, and an edit of a recognised row goes to all its parts.

## Ids that yield

An id from the sequence was entered as a registrar's fill, which makes two rows of one name a clash. If an application inserted the same student just then, the connector searched the history for the fill, and undid it.
Two databases each ran 1,200 random statements on the same few rows, with three kills of `attach`. One run of three still ended with such clashes: the filled row had been hidden by a hold when the application inserted its own.

| option | outcome |
|---|---|
| Write PostgreSQL first, and fill afterwards | Its unique index would decide. But a row that returns brings its old id without any fill |
| **Enter the id as a neighbour's offer is** | The meaning already lets that yield to a real row with the name. The search and the undo are gone |

With every fill made so, `serial --seed 200 --seeds 100 --edits 100` passed. Of six more random runs, none had such a clash. One ended with a deleted parent held on both sides, so `or_hold` now takes that too; the three after it ended equal.

## A commit of any size

| option | outcome |
|---|---|
| Upload in parts, and commit once | The edits, the trial and the log entry are in the heap, so the limit moves to 300,000 rows |
| One stamp for all parts | The log, the deposits and recovery take an entry whole |
| Hide the parts at their own peer too | A later part must see the earlier ones, as when it deletes their parent. An offline peer would never show them |
| **Ordinary transactions that one mark seals** | Other peers show all that a mark makes ready in one step, which goes through the heap in pages. No frame changes |

The parts are still separate transactions. So their own peer shows them one by one, a constraint holds only the part at fault, and parts that are stuck behind an absent peer show as they come.
A step that is too large for the connector's heap is found by a comparison, which now writes PostgreSQL in one transaction.

A commit of 950,000 rows reached the other database whole after 301 s, with heaps of 512 MB for `attach` and 2 GB for the peers. A receiver prepares the step from the parts whose seals are overdue.
While 190,000 rows came and showed, its slowest of 136 local writes took 1.3 s. That was not measured without the preparation.

## Speed

All runs shared six cores of a machine whose load was two to three times its cores. A peer's turns and its collector exclude each other, so their sum for a row bounds its rate.

| | turns and collector, µs a row | rows a second |
|---|---|---|
| A row that needs an id, at its receiver, in 5f680421 | 810 to 990 | 760 to 1,000 |
| The same with ids that yield, which need no search for a rival fill | 650 to 730 | 1,020 to 1,300 |
| A changed row, at its origin, at 8,000 a second | 103 to 120 | |
| The same with 1 GB of heap, 512 MB of cache and 64 MB of memtable | 91 to 99 | |

The first two are six loads each, in three alternating runs; the other changes of that day are in the second too. The last two are three loads of one run each.

So 8,000 changed rows a second are at the very limit of the peer's one thread, and 8,000 ids are out of its reach. Giving the ids was 42% of the receiver's turns, so even free ones would not do: the rest is
storing rows under placeholders, and a third of all is seeks in RocksDB. `attach` waited for the peer's answers 60% of the time, while the peer has its own work between commits, so it was not given a second thread.

**A wrong guess.** That ids were slow because of the round trip for each 125. The connector's own part was a tenth of the time.
