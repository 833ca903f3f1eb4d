# Transactions in the shell, and the size of an import's pieces

All figures are from the example consortium with a million exams at north, with its four peers and the client on three cores.

## Reading uncommitted edits

**Problem.** A peer has no open transactions: the shell gathers edits and sends them at `COMMIT`. Later statements must still see
them. The first shell wrote them into each query as a `WITH`, which passed every small test.

| in one transaction | as a `WITH` | as data |
|---|---|---|
| 200 corrections by key | 2.9 and 4.3 s | 2.8 s |
| 2,000 corrections by key | 51 and 66 s | 9.2 s |
| change 3,000 rows, then count over the table | stopped at 30 s | 2.4 s |
| change 10,000 rows, then count | refused: too many words | 1.7 s |
| change 100,000 rows, then count and join | refused: too long | 5.7 s |

The guess had been that only the size of the text would limit it. The time-out came first; the likely cause is `NOT IN` on a composite
key, for which SQLite searches the list again for NULLs at every miss.

An open transaction at the peer would hold one of its four readers, and a snapshot that stops checkpoints, for as long as a person
thinks. So the rows go with each query as JSON, into temporary tables behind a view with the table's name, and are rolled back with it.
That alone is still quadratic for a script of corrections, so an `UPDATE` or `DELETE` that pins key columns gets only those rows.

## Pieces of an import

**Problem.** The engine has one thread, and commits a transaction in one turn. Another client sent 20 edits a second while 150,000
rows were imported. The runs are in the order in which they were made, into a growing table.

| rows in a transaction | import | the other client's median | its 99th percentile |
|---|---|---|---|
| 10,000 | 25.5 s | 526 ms | 1,673 ms |
| 1,000 | 16.4 s | 21 ms | 434 ms |
| 2,000 | 19.0 s | 67 ms | 245 ms |
| 500 | 20.6 s | 18 ms | 73 ms |
| 10,000 | 25.9 s | 493 ms | 1,385 ms |
| 1,000 | 19.1 s | 28 ms | 110 ms |

Large pieces were expected to be faster, and were slower. They are good only for being whole, so a sheet of up to 10,000 rows is one
transaction, and a larger one, which would be split anyway, goes in pieces of 1,000.

## Start-up

A command takes 1.5 s, nearly all of it in loading classes. Compiling with C1 alone changed nothing. A class archive made at the first
run gave 1.1 to 1.4 s, and made that run take 3.5 s. That did not seem worth a cache folder that every command would share.
