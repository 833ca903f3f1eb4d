# Answers that mean one thing, and exports of one moment

## Comparing with PostgreSQL

**Problem.** Three wrong answers were known: the precedence of a comma, `LIKE` at a NUL, and ungrouped columns. To find their kin, random
typed queries (expressions, joins, groups, windows, set operations, ordering) ran against a peer and PostgreSQL 15 on the same four small
tables, with NULLs but no placeholders. Numbers were compared to ten digits. Some 80 queries on odd corners were written besides.

| 20,000 queries, one seed | same | different rows | only PostgreSQL refuses | only we refuse | both refuse |
|---|---|---|---|---|---|
| before | 18,422 | 186 | 384 | 764 | 244 |
| after | 19,367 | 0 | 197 | 5 | 431 |

Two other seeds gave no different rows either. Each fault is now an example in `queries.txt`. New were: an alias that hid a column of the outer
query, `lag` with a negative distance, `string_agg` over a frame of empty texts, dropped fractions of a second, `ORDER BY 7 IS NULL` taken
for a position, and `0x10` read as `0 AS x10`. What we alone still refuse is a subquery with several values that PostgreSQL never evaluates.
We guessed that SQLite would misread long real constants; about 3,000 random ones all came back exactly.

Left as dialect: NULL sorts first, `LIKE` has no default escape, `1e3` is a real, `sum` of integers and `EXTRACT(YEAR ...)` are integers,
and comments do not nest.

## Ungrouped columns

| option | |
|---|---|
| Refuse them unless the table's key is grouped, as PostgreSQL does | Not built. It breaks right queries, such as `name` with `GROUP BY exam.student` over a join. |
| Derive dependencies from keys and equalities | Not built. It is much code, and still refuses some. |
| **Fail if a group has two values** | Chosen. Every query that had one meaning keeps it. One such column in 500,000 groups took 0.22 s instead of 0.15 s. |

The price is that a query can pass on today's rows and fail on tomorrow's. Subqueries that stand for one value use the same test.

`LIKE` now runs in Java. That took 0.66 s for 500,000 rows against 0.13 s with `GLOB`, and takes 0.10 s since SQLite first looks for the
pattern's longest word.

## The log under slow queries

**Problem.** SQLite empties its log only at a moment without readers. Two clients that loop slow queries leave no such moment.

Stopping the old queries would mean that a slow report never ends at a busy peer. Making new ones wait would hold a read by key for up to 30 s.
So past 32 MiB new queries run, but only until the old ones have ended; those still running then start again. Two looping queries of about 4 s,
a read by key every 50 ms and up to 1,000 random edits a second ran for 90 s on 500,000 rows, once each, on a busy 32-core machine:

| | largest log | slowest read by key | slow queries answered | slowest of those |
|---|---|---|---|---|
| before | 299 MiB, at the end | 0.37 s | 44 | 5.9 s |
| after | 48 MiB | 0.16 s | 39 | 7.6 s |

## Exports

Pages of one snapshot each gave a file whose first row was from edit 44 and whose last was from edit 121. A snapshot that stays open while the
client reads would let a pager hold the log. So the peer writes the file to its own disk at once, and then sends it: 3.4 s for 500,000 rows,
against 4.0 s in pages.

LibreOffice, splitting at semicolons, found 50 formulas in 75 rows of quoted cells such as `"x;=1+1;y"`, since a quote counts only at the start
of what it takes for a cell. With an apostrophe after each semicolon, tab or line break before a formula it finds none, with any separator.

## A stream's place

An id without data moves an `EventSource` on without firing an event. We first tested with version 3 of npm's `eventsource`, which drops
such ids and still failed; version 5 follows the standard and passes. A named event with data reaches both, but a client that parses by hand
would take it for a step. So only a request with the headers that the HTML standard gives an `EventSource` gets one, and its `data` field has no colon, which
hides it from a search for `data:` too.

Each client below had its connection cut before its first event, and again after 1,300 steps of another table, with an edit in each gap and one between.

| edits received, of 3 | id alone | named event |
|---|---|---|
| npm's `eventsource` 2 and 5; Chromium, through a proxy that adds the token | 3 | 3 |
| npm's `eventsource` 3 and 4 | 1 | 3 |
