# Damage to the SQLite copy

**Problem.** SQLite notices a broken tree, but has no checksums. With `student 1234` changed to `student 4321` in the file, nothing
stands between that name and a query's answer.

| option | why not, or why |
|---|---|
| SQLite's checksum VFS | It is C that the JDBC driver does not ship |
| A fork of the driver that authenticates each page | The only build to be had was of SQLite 3.40, against 3.54 |
| A checksum in each row | Each row read would call back into Java, an index would go unchecked, and a lost row unnoticed |
| Rebuild the copy at every start | It says nothing while the peer runs, and delays every restart |
| A checksum for each page, and a pass over the file when its time changes or every ten minutes | Built first. Rot leaves the time alone, so it was served until the next pass, and the log was checked only at a start |
| **The same checksums, compared at each read by a VFS in Java** | Nothing unchecked is served, and no start reads the whole file |

We had ruled a VFS out because the driver's library exports no `sqlite3_` symbol to register one with. None is needed: the usual VFS is the first field of a
connection, and heads a linked list. That field, and the driver's private handle, are the two things relied on that are not public. If a new driver moves either, no test that opens the copy passes.

The checksums lie beside the file and not in the pages, so an old page that a lost write left behind fails too. They are saved after a whole checkpoint, with its step. A crash before that leaves the
log, where SQLite reads those pages. A crash after it, with damage to a log that was not yet emptied, would lay half of the log over newer pages; the copy then shows an earlier step than the saved one, and is made again.

A power cut cannot make the copy wrong unnoticed. In WAL mode with `synchronous = NORMAL`, SQLite may lose the last commits but tears none, and the step's number is committed with its rows.

`TablesBenchmark` with 500,000 rows, on a busy 32-core machine, where two runs of one build differed by up to 70%:

| | passes over the file | each read |
|---|---|---|
| Processor time for a row at a random place, in groups of 4,096; two runs | 33, 31 µs | 41, 32 µs |
| The same without the optimising compiler; one run | 35 µs | 43 µs |
| A scan of all rows; two runs | 102, 89 ms | 91, 107 ms |
| A peer's start and first query, the median of four | 3.2 s of processor time, 84.8 MB | 3.5 s, 85.6 MB |
