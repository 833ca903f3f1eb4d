# A key is not a row

Of 53 scripts by testers who had not written the code, the connector passed 2. Most of the losses had one cause: it kept one change for each key, and took two rows under one key for one row.
Only the options in bold were built. The others were dropped by reasoning, unless it says that they were tried.

## Which row has arrived?

| option | outcome |
|---|---|
| Pair a step's deletes and inserts by their values | A guess. Two visitors may differ only in their keys |
| A former key in each change | A large step is made a page at a time, and the two keys may be on different pages |
| A birth for each row, in the base | Exports and the copy for SQL would have to carry it |
| **A change says which birth has left its key, and which has come** | Each key is judged alone. It costs 8 bytes for an insert or a delete, while the step is kept |

At first a row counted as the same if it had a ghost of the earlier one among its parts. A new student then got the bank account of one who had only left him her id.

## Which row did a waiting edit mean?

The connector follows each row through the peer's steps and through its own commits, and sends the edit under today's key. Recognising the row by its values was tried as the guard
against a step that comes just then. The random judge showed at once that it orphans good edits after a corrected number. So a commit names the step that it has read, as `keys_as_of`.
Values are used only when the stream is lost.

What waits at either side, held or not, is rewritten as the other side's transactions pass it (`Crossing`). Steps that cannot be written together go to an inbox first.
Reading them from the stream again would make a move twice.

## Cascades

The log has their effects. Sending those as edits was tried: it made a child that had only followed its parent look edited, and the judge saw two exams merge after a reload.
Now the peer makes the cascade, and an `expect` says where a child has not followed. The first form of that cleared the children under any other action than `CASCADE`; a tester found it within minutes.

## Comparisons

Rows are paired by their `UNIQUE` rule, and references by their parents' pairs. That made a corrected number look like another student whenever any table was rewritten just after it.
So the log is now followed as far as it fits. Following it past a rewrite of keys put an update on the wrong student, so it stops at such a table. The rest is [read for its keys](bugs/a-comparison-forgot-what-the-log-said-of-keys.md).

## Never a standby

| option | outcome |
|---|---|
| Refuse `synchronous_standby_names = '*'` | The setting can come later, and many managed servers have it |
| Confirm from a second thread | Commits go on, but PostgreSQL takes them for replicated when no standby has them |
| Read the log by `pg_logical_slot_peek_binary_changes` | Each call decodes again from the oldest open transaction |
| **Stream, confirm nothing, and advance the slot by a statement** | PostgreSQL passes over a client with no flushed position. The stream is closed and opened every ten seconds |

## A commit's time

A commit that has waited should lose to a later edit.

| option | outcome |
|---|---|
| Drop a value that has a later rival | It is lost for a campus that ranks its author higher, and a rival may not have arrived yet |
| Give just the value an earlier age | Dozens of rules take an age for the stamp of an event |
| Date only the commits that meet a rival | Each other one moves the peer's last stamp on |
| **Date each back, as far as its events mean the same there** | Replay takes a late own transaction like a laptop's. It stays after the peer's last stamp, since an origin's order is promised |

This was first given up, in the belief that the editor, the holds and the seals all need an own transaction to be the latest. Only the editor does, and only for the rows that it reads.
A copy of the simulator dated each transaction back by up to 20 s. Without the check that a stamp follows all that its peer has shown, 297 of 300 seeds passed. Two were too large or too slow to judge, and one sent too many bytes, as it did without the dating.
A tester then found what that missed: a reuse of a key went back before another campus's exam for the former student, which became the new one's. So a commit that frees a key or a name is not dated back.

## What whole commits cost

`lab/attach-benchmark DIR 40000 10 1000 4000`, with ten rows in a commit, alternately, twice each. The machine's load was 40 to 130 on 32 cores, so these are low.

| | commits merged | whole |
|---|---|---|
| First copy into the peer | 14 s; 23 s | 39 s; 202 s |
| 1,000 rows a second for 10 s: the last arrived after | 0.5 s; 1.8 s | 8 s; 27 s |
| 4,000 | 0.6 s; 4 s | 29 s; 67 s |

So about 500 to 1,000 rows a second go through, where 2,900 to 3,700 did. Each commit waits for the peer's disk and then for PostgreSQL's.
The run of 202 s also had a quadratic plan in the comparison, which is mended.
