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
Undo is refused, since the log does not yet say whose a transaction was.

## Reads

Each table becomes a subquery. If SQLite merged that into the clerk's query, it could try her `CAST(name AS INTEGER)` on a hidden row first, and the error would quote the name. So the subquery ends in an `OFFSET`,
which SQLite never merges. The price is that her own `WHERE` uses no index.
The condition is not translated a second time by the SQL translator, whose rules for errors and placeholders differ: SQLite calls back into the same `Right.isMetBy`. Only equalities of texts and integers are written as SQL, so that an index finds her rows.

Without the `OFFSET`, `PermittedRowsTest` fails with "'Bo' is not a number", of a hidden row. The speed of a person's queries and edits has not been measured.

## Streams

A step has each row's new values and not its old ones. For `where faculty = 'Law'`, a stream cannot tell whether a deleted row was hers.

| option | verdict |
|---|---|
| Send every such removal | Gives away the key of each hidden row that changes |
| Send none | Her mirror keeps rows that have gone |
| Store old values in steps | A new stored format, and more bytes for everybody. It would also allow resuming, and is the better way once history needs old values too |
| **Keep the keys that she sees, for each stream** | Chosen. It needs a query at the start and a bound, and cannot resume in the past |

`why` and holds have the same trouble with values that do not show, and are complete only where the key decides.

## Laptops

A laptop that was limited to a course got every student. Now each way up from a selected table has a mapping of its own, which sends the parents that it reaches. Two things follow:

- A table such as `fee` refers to students, and is no child of the course. Sent whole, it would be held. Sent with its students, it would need a mapping for each combination of ways, and give a teacher what she did not ask for. So it is left out.
- `"fee: FALSE"` is the documented way to leave a table out. Taken as a selection, it would leave the laptop with no students, so it does not count as one.

What a laptop may change is in [rights-of-laptops.md](rights-of-laptops.md).
