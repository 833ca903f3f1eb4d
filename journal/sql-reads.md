# SQL reads come from a copy in SQLite

## The problem

Clients read with joins, aggregates and subqueries, on one snapshot. The engine's store is a key-value store, and has
no SQL. A machine runs up to 300 peers, most of which nobody reads for minutes, so whatever serves queries must cost
little for each row that passes, and must stay off the path from an edit to its acknowledgement.

## Where the rows are

| option | why not, or why |
|---|---|
| SQLite as the engine's store | Measured before this work at 7,000 to 50,000 changes a second for 100 writers, against about 190,000 for RocksDB. |
| An SQL engine over the store's snapshots | Not built. It saves the second copy, but needs a planner, and secondary indexes written on the engine's thread. |
| A copy that is built at the first query | Not built. An unread peer would pay nothing, but a first read of two million rows would wait for all of them, and a row that cannot be read for that long has not arrived. |
| **A copy that follows numbered steps** | Chosen. It may lose its tail at any time, since the engine still has the steps or the rows. |

The copy applies steps when a query waits, when 16,384 rows have gathered, or within 60 seconds ([why so rarely](a-host-for-300-peers.md)). It syncs only at
checkpoints, on its own thread. Two cases needed care:

- A rebuild reads pages of rows while they change. The copy therefore replays the steps from the start of the rebuild,
  and records no step number until it has passed the step at the rebuild's end.
- The file is checked when the peer starts, not at its first use. If the engine lost steps in a power cut and then made
  new ones with the same numbers, a later check could not tell.

## What a row costs

`TablesBenchmark FOLDER ROWS`, in the tests of `peer`, puts exams with random keys into a table with one secondary
index. That is the worst order for a B-tree. The figures are CPU time of the copy's thread, with C1 only, from single
runs on a shared 32-core machine.

| | 170,000 rows | 2 million rows |
|---|---|---|
| filling the table, groups of 4,096 | 12 µs | 31 µs |
| more rows, groups of 4,096 | 17 µs | 44 µs |
| more rows, groups of 200 | 32 µs | 44 µs |
| more rows, a query after each | 93 µs | 119 µs |
| disk for a row, index included | 47 bytes | 46 bytes |
| a key look-up, translation included | 0.07 ms | 0.06 ms |
| `count(*) ... WHERE grade > 5` | 32 ms | 260 ms |
| `sum` of a decimal | 0.24 s | 1.8 s |
| `max(grade * 2)` | 0.49 s | 4.1 s |

We guessed that smaller pages would help, since a random row dirties one page in each tree. They did not. These
settings ran side by side on a busier machine, so they compare only with each other. The figure is µs for a row in full
groups, once the table has its size.

| setting | 170,000 rows | 2 million rows |
|---|---|---|
| chosen: 4 KiB pages, 2 MiB cache, checkpoint at 2,000 pages | 30 | 55 |
| 2 KiB pages | 29 | 59 |
| 1 KiB pages | 31 | 57 |
| checkpoint at 16,000 pages | 35 | 56 |
| memory-mapped | 25 | 55 |
| 32 MiB cache | 23 | 59 |
| groups of 16,384 rows | 25 | 47 |

Only the larger groups won at both sizes, by about 15%, for four times the rows waiting in each of 300 heaps.

## What a query means

SQLite by itself is wrong for us. With placeholders as blobs, `x'ab' > 5` is true and `x'ab' + 1` is 1. It finds
`100000000000000000000000000001` equal to the next number, and it has no booleans or dates to return. Each of these
needs the type of every expression, so each query is parsed, typed and written anew.

- **An ANTLR grammar, not JSqlParser.** JSqlParser accepts many dialects, so each clause of its tree that the translation
  overlooked would be dropped without a word. Our grammar is the list of what works. SQLite sees nothing of the user's
  text but constants, which is also what makes a query read-only.
- **Decimals are texts that sort as numbers.** A collation would call into Java for each comparison in an index. Scaled
  integers end at 18 digits.
- **Arithmetic calls the code that mappings use.** It is exact and agrees with them, but costs about 2 µs a row, as the
  table shows. Comparisons, joins, sorts and groups stay inside SQLite.
- **`a < b` is written twice** in a filter: once plainly, for the index, and once with placeholders turned into NULL.
- **A value computed from a placeholder is a new placeholder.** With the same one, `g + 1 = g` would be true.
- **`CASE WHEN grade > 5 ...` on a placeholder** gives a placeholder, since `ELSE 'fail'` would be a real value computed
  from one. Without an `ELSE` it gives NULL, or `count(CASE WHEN grade > 5 THEN 1 END)` would count it as a pass.
