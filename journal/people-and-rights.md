# People and rights

## The problem

A peer had one token that wrote everything and one that read everything, so a clerk who entered one course's grades could read each student's record and rewrite it.
Rights have to hold on some twenty calls, and the next call that somebody adds must not open a hole.

## Deny by default

The router refuses a person's token on every route that `PeopleRoutes` has not made. A test walks `docs/openapi.yaml` with a token that may `write *`, and expects a 403 on each call that is not
on its list. Every decision about a row or a cell is a method of `TableRights`.

## Writes

| option | verdict |
|---|---|
| Check the request at the HTTP layer | It does not know the row before the edit, nor what cascades reach |
| Query first, and add `expect` edits | Cascades would be worked out a second time, and a clerk would get `stale` for rows that she never read |
| Check the finished step | Too late: `missing_row`, `duplicate_key` and `stale` come first, and tell a hidden row from an absent one |
| **Check in `EditRunner`, as each row changes** | Chosen. The rights travel as an `Edit.Author` among the edits, as the time of arrival does, so `Engine` and the stored formats stay as they were |

Reading the editor showed four ways round a plain check of before and after:

- An upsert drops the cells that repeat the row. A guess at a hidden value would succeed exactly when it is right. So a column counts once it is given.
- An insert with the `UNIQUE` name of a row that has a placeholder id becomes one with that row, and overrides its values. So it needs the right to all of that row.
- A failed `expect` quotes the present value. It is now tried on the row as she sees it.
- A repeated request id is answered before any check. So each person has ids of her own.

The engine's messages may quote any row: a broken `CHECK` prints its columns, and a hold's message is about whichever row of its transaction broke a rule. Filtering text is not safe, so they are replaced, but for a short list of codes.

`write exam(grade)` could be read as allowing inserts that give only a grade. We chose the narrower reading: the key must be listed too.
An undo must be of her own transaction, and its rows are checked before and after too, since her name may have been given fewer rights meanwhile.

## Reads

Each table becomes a subquery. If SQLite merged that into the clerk's query, it could try her `CAST(name AS INTEGER)` on a hidden row first, and the error would quote the name. So the subquery ends in an `OFFSET`,
which SQLite never merges. The price is that her own `WHERE` uses no index, so the `OFFSET` is left out where her conditions only compare, and cannot fail (`PlainFilters`).
The condition is not translated a second time by the SQL translator, whose rules for errors and placeholders differ: SQLite calls back into the same `Right.isMetBy`. Only equalities of texts and integers are written as SQL, so that an index finds her rows.

Without the `OFFSET`, `PermittedRowsTest` fails with "'Bo' is not a number", of a hidden row. On 300,000 students of whom half are hers, over HTTP on a busy machine, 15 alternating runs, median and worst in ms.
The last column wraps the same query in a subquery, which keeps the `OFFSET`.

| query | the peer's token | hers | hers, kept apart |
|---|---|---|---|
| one student by id | 5.3, 8.2 | 4.6, 6.9 | 32, 51 |
| one student joined with her exams | 4.8, 15 | 5.2, 11 | 74, 81 |
| a page of 50 from the middle | 4.6, 6.2 | 5.0, 7.5 | 43, 67 |

`sql` sends a transaction's earlier rows with each query, and a clerk cannot give their hidden cells. Taking those from the stored row would let her try out values against a hidden one. So a row that she sends counts as hers.

## Streams

A step has each row's new values and not its old ones. For `where faculty = 'Law'`, a stream cannot tell whether a deleted row was hers.

| option | verdict |
|---|---|
| Send every such removal | Gives away the key of each hidden row that changes |
| Send none | Her mirror keeps rows that have gone |
| Store old values in steps | A new stored format, and more bytes for everybody. It would also allow resuming, and is the better way once history needs old values too |
| **Keep the keys that she sees, for each stream** | Chosen. It needs a query at the start and a bound. To resume, it asks the history of each changed row that does not show to her whether it ever did |

`why` has the same trouble with values that do not show, and is complete only where no cell of the condition has had another value.

## Renames and copies of the folder

Rights first went by name, so swapping two columns' names gave a clerk the other. Each person now has the edition whose names her rights use.

`user remove` in a copy of the folder said "Removed". The peer's note of its process and folder would have told most copies, but would also have refused the right folder when the peer runs in a container.
So the command asks the peer for a hash of its people.

## Laptops

A laptop that was limited to a course got every student. Now each way up from a selected table has a mapping of its own, which sends the parents that it reaches. Two things follow:

- A table such as `fee` refers to students, and is no child of the course. Sent whole, it would be held. Sent with its students, it would need a mapping for each combination of ways, and give a teacher what she did not ask for. So it is left out.
- `"fee: FALSE"` is the documented way to leave a table out. Taken as a selection, it would leave the laptop with no students, so it does not count as one.

What a laptop may change is in [rights-of-laptops.md](rights-of-laptops.md).
