# The tools, and real ids, at a campus with two million rows

The manual's timings were taken by hand, on another core. `week --steps tools` now takes them, and [the manual](../docs/sql.md#timings) has them. All runs here had 12 peers with
11 million rows, on six cores of a machine with a load average of 60 to 150.

## `apply` ended four peers

A new mapping within the largest campus exhausted the heap there and at three neighbours. A start takes up the edition again, so a restart could not help. Every test of editions had been small.

| cause | cure | gain |
|---|---|---|
| Rows leave the cache between turns, and an edition is taken up before the first | They leave after each page, and mappings within the peer run on a page of speakers at a time | All four answered after a minute, each with 1 GB or less |
| Each sender of the table stepped all its exams again, since a column was now copied within its peer | That counts only where the sender invents the value | The neighbours are not concerned |

**Still open.** Stepping a whole table again took about 1 ms for a row, nearly all of it in RocksDB's seeks. So after the mapping was removed, the campus was still following that change four minutes later.
Our guess, not tested, is the job's record: it lists 1.5 million keys in one value. A job that names a table and a cursor would need none.

## The console's filter

A filter that matches nothing called into Java twice for each cell, and took 7.9 s. SQLite now rules out texts in ASCII that lack the word, and it takes 2.9 s.

## `import`

The first run took 30 s for 80,302 exams, straight after the load. Later runs, on a later build and a busier machine, took 28 and 57 s for 20,000. We did not find out which of the two changes did that.

## Real ids under load

With `--resolve 1000000`, one campus answered sheets of 100 real ids faster than it ran their jobs, each of which steps some 1,700 exams. Up to 112 jobs took slices in turn, so none ended,
and no live edit behind them showed for over 90 s. A turn now gives a slice to each own fan-out, up to four. On the bench, 5 of 20 sheets are then under way at most, where 16 were.

- Refusing commits while jobs are open would bound it too, but lets large fan-outs stall local writes. We did not build it.
- The first version also hurried waves that rewrite the past. `serial --seed 4117` then passed its limit for traffic, so those get no more than before.

That first version resolved 250,000 cells at 2,090 a second on real peers, cold and beside other runs. Live edits kept showing, but the slowest took 46 s, so the target is not shown to be met.
In both runs, queries at that campus failed because its tables were behind. We do not know whether the restart or the resolution caused that.
