# Damage to the SQLite copy

**Problem.** SQLite notices a broken tree, but has no checksums. With `student 1234` changed to `student 4321` in the file, nothing
stands between that name and a query's answer.

| option | why not, or why |
|---|---|
| SQLite's checksum VFS | It is C that the JDBC driver does not ship, and the driver's library exports no `sqlite3_` symbol to register one from Java |
| A fork of the driver that authenticates each page | The only build to be had was of SQLite 3.40, against 3.54 |
| A checksum in each row | Each row read would call back into Java, an index would go unchecked, and a lost row unnoticed |
| Rebuild the copy at every start | It says nothing while the peer runs, and delays every restart |
| **A checksum for each page, beside the file** | The write-ahead log names the pages that a checkpoint moves, so the cost follows the writes |

A page's checksum is replaced only when the page equals a frame of the log. Summing whatever the file holds after a checkpoint would
bless damage. The same rule mends the sums after a crash in mid-checkpoint. The log is emptied after each checkpoint: SQLite would
otherwise replay a damaged log up to the damage, over pages that are newer.

A power cut cannot make the copy wrong unnoticed. In WAL mode with `synchronous = NORMAL`, SQLite may lose the last commits but tears none, the step's number is
committed with its rows, and the first read after a start checks every page. It can raise a false alarm, as when it tears a page that the log would have mended. The copy is then made again.

The price of working outside SQLite is that single reads are not checked. [The manual](../docs/operations.md#disks) gives the limit.
