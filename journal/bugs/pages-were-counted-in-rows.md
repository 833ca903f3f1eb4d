# Pages were counted in rows, and not in bytes

**Found by** the test runs of stress, of disks and of the API. A peer that lost its disk made its healthy neighbour run out of memory at every restart, with 500 theses of 1 MB. One with 1,000 rows of 500 KiB died of its own recovery.
Eight clients that resumed their streams over such rows ended a peer too.

**Invariant.** Every page has a bound in bytes.

**Cause.** A walk through the rows took 500 at a time, and a stream up to 256 steps, whatever their size.

**Fix.** A page of `RowWalk` ends after 2 million characters of text, and one of `Steps` after 1 MiB. Pages of ordinary rows are as they were.

**Cost.** More turns for a recovery of long texts. Not measured.

**It mends only the giver and the streams.** On real peers the neighbour now survives, but the peer that recovers still runs out of memory, with the theses and with the wide rows.

**Open, and not tried.** A *step* still has no bound. A laptop admits its whole backlog as one, as does a recovering peer its supply, and a transaction's fan-out is one whatever its bytes. The queue of a change of definition and the first load of the SQL copy also count rows.

**Tests.** `BoundedPagesTest`, in which `aReturningLaptopTakesItsBacklogInPieces` is expected to fail.
