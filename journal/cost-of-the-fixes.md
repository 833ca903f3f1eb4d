# What formats 12 and 13 are built on, and what their fixes cost

## The start

Work after 5f680421 had failed its checks, and survived only as one difference of about 760 files, without its commits. Commits that other pages name for it, such as aa8746f3, are therefore not in this repository.
It mixed fixes (holds, repairs, the copy for SQL, kept history) with features and tuning (compiled definitions, runs on several machines). Parting those by hand was not simple, so it was kept whole, as be103672. Its regressions in `arrived`, in refinements and in `serial` seed 700297 were then mended. That of seed 4211 was mended with format 13.

## The cost of format 12

5f680421 against 46441724, alternately, three times each, on a machine with 32 cores that ran nothing else. Each run was `week --seed 7311`, first with `--peers 12 --rows 20000 --rate 200 --seconds 12`, and then with `--peers 100 --rows 400000 --rate 2500 --seconds 25`. All twelve were valid, with no difference.

| | 5f680421 | 46441724 |
|---|---|---|
| 12 peers: p99 until shown everywhere, ms | 516, 298, 327 | 459, 308, 379 |
| 12 peers: processor time for a derived row, ms | 8.5, 9.0, 9.4 | 8.1, 9.2, 10.1 |
| 100 peers: p99 until shown everywhere, ms | 939, 668, 830 | 772, 703, 953 |
| 100 peers: p99 until acknowledged, ms | 174, 140, 125 | 147, 174, 226 |
| 100 peers: processor time for a derived row, ms | 1.34, 1.23, 1.28 | 1.39, 1.42, 1.39 |

So a row costs about 9% more at 100 peers, and acknowledgements may be slower. The time until an edit shows is within the spread. The changes were not measured one by one, and later fixes to cascades are not in it.
[Whole commits in PostgreSQL](postgres-rows-not-keys.md) cost far more.

## The cost of format 13

add9c172 against 7693640a in the same way, with seed 8211, for 10 and 20 seconds. All twelve were valid, with no difference.

| | add9c172 | 7693640a |
|---|---|---|
| 12 peers: p99 until shown everywhere, ms | 580, 277, 319 | 522, 423, 290 |
| 12 peers: p99 until acknowledged, ms | 124, 79, 78 | 169, 104, 94 |
| 12 peers: processor time for a derived row, ms | 11.0, 11.5, 12.0 | 10.1, 13.7, 12.3 |
| 100 peers: p99 until shown everywhere, ms | 803, 618, 596 | 758, 768, 614 |
| 100 peers: p99 until acknowledged, ms | 147, 148, 131 | 147, 179, 171 |
| 100 peers: processor time for a derived row, ms | 1.51, 1.50, 1.48 | 1.50, 1.53, 1.46 |

Processor time and the time until an edit shows are within the spread. The p99 of acknowledgements is about 25 ms longer.

## The cost of format 14

Three alternating runs against 57ca0f9c, in the same way. At 100 peers a derived row took 1.42 to 1.65 ms on both builds, and the p99 was 0.65 to 0.93 s before and 0.69 to 0.94 s after. At 12 peers it was 0.51 to 0.73 s before and 0.46 to 0.73 s after. `apply` takes about twice as long.
