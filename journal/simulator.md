# The simulator and its judge

> The method stands. The figures and faults are those of the first core, which [was replaced](second-core.md) after commit 8910e27.

**Problem.** The meaning has many rules that meet only in rare orders of arrival. A comparison of final states alone would miss
what promises 2 and 3 are about, which is what a reader sees on the way.

**Choices.**

- The reference reads the engine's logs and shares its compiled rules. A second compiler would have had to name placeholders
  alike, and so be a copy. The price is that checkers which need no reference must judge the page itself, and they did find faults in it.
- Without faults, every step is compared with the meaning of every choice of prefixes. Under faults the promise has a limit that no
  prefix expresses, so transactions carry marks whose fate is decidable.
- Definitions are drawn as a tree of text. One shrinker then drops any table, rule, atom or term, and the real reader rejects what makes no sense.

**What failed.** A time limit by the wall clock failed sound seeds on a busy machine, so only processor time within engines counts.
Dropping one action at a time left scripts of a hundred lines, so long stretches go first. I expected most failures under cuts and crashes.
Most needed no fault at all: they were cycles that invent or compute keys, and own edits that met a hold.

## Planted bugs

Each was compiled over commit ad36457 alone, and played from seed 0 with `--without wipes,restores`. Seeds that also fail without it do not count.

| planted | seeds played until caught | by | failing seeds of the first 300 |
|---|---|---|---|
| A message is acknowledged without waiting for those it caused | 2 | `StepsAreWholeTransactions` | 9 |
| Commits and messages do not ask for a sync | 2 | a step was shown and then lost | 34 |
| A witness of over five tokens is not passed on | 11 | `PeersConverge` | 15 |
| A neighbour's clock is ignored | 16 | `EditsFollowWhatTheySaw` | 20 |
| Claims block nothing | 22 | `MarkedPairsStayTogether` | 7 |
| Held transactions never appeal | 64 | `PeersConverge` | 7 |
| The children of a changed parent are not inspected | 86 | `ReadsKeepTheSchema` | 3 |
| A table's own ranks are ignored in cells | 502 | `PeersConverge` | 0 |
| A waiting transaction is not listed | not caught in 300 | | 0 |

The last also survived 700 seeds that drew only from marks, cycles, concurrency and faults. With `--features marks --with marks,cuts,offline,concurrency`,
`OriginsKeepTheirOrder` caught it at the 142nd seed, and in 3 of 600. Order under cuts is the simulator's weak spot.

## Runs against the real engine

| commit | options | seeds | failed | too large for the reference |
|---|---|---|---|---|
| ad36457 | `--seed 10000 --without wipes,restores,invented_ids,computed_keys,strict_order,self_joins` | 5,000 | 23 | not recorded |
| 0f89875, with hot rows added | `--with hot_rows --without wipes,restores,invented_ids,computed_keys,self_joins,self_mappings,many_to_one` | 200 | 6 | not recorded |
| c88b2f3 | `--seed 20000 --without wipes,restores,hot_rows` | 1,500 | 9, one of them a checker's mistake | 34 |
| fc763f8 | `--without wipes,restores,hot_rows` | 400 | 2 (seeds 300 and 368) | 3 |
| e169bd2 | `--features marks,concurrency,offline,cuts,crashes,cycles,laptops,checks,wipes,restores` | 500 | 0 | 0 |
| e169bd2 | `--without wipes,restores,hot_rows` | 250 | 2 (seeds 14 and 45) | 1 |
| 9eacfbc | `--seed 100000 --without hot_rows` | 2,000 | 6 | 15 |
| 9eacfbc | `--seed 200000 --with hot_rows --without invented_ids,computed_keys,self_joins,self_mappings` | 60 | 3 | 0 |
| 8c68930 | `--seed 300000 --without hot_rows` | 8,000 | 40 | 51 |
| 8c68930 | `--seed 400000 --with hot_rows --without invented_ids,computed_keys,self_joins,self_mappings` | 200 | 5 | 5 |
